package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	backlogPollInterval = time.Second
	// minBacklogTimeout is added to twice the expected time of a backlog. One that lasts longer is still growing.
	minBacklogTimeout = 30 * time.Second
)

// waitForBacklog returns once no trace is deferred. Until then its spans are only on its hosts, where no backup or filter can read them.
func waitForBacklog(ctx context.Context, api *client.Client, progress io.Writer) error {
	var deadline time.Time
	for {
		status, err := api.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("check for deferred traces: %w", err)
		}
		count, drainTime := status.GetBacklog()
		switch {
		case count == 0:
			return nil
		case deadline.IsZero():
			deadline = time.Now().Add(2*drainTime + minBacklogTimeout)
			fmt.Fprintf(progress, "Waiting about %s for the deferred traces (%d).\n", drainTime.Round(time.Second), count)
		case time.Now().After(deadline):
			return fmt.Errorf("%d deferred traces are still on their hosts; repeat the command when `retrace status` shows none", count)
		}
		if !wait.Sleep(ctx, backlogPollInterval) {
			return ctx.Err()
		}
	}
}
