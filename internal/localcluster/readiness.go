package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	pollInterval     = 20 * time.Millisecond
	attemptTimeout   = 15 * time.Second
	logTailLineCount = 15
)

// WaitUntilReady returns once each node has answered /readyz with 200. It fails if one of them exits.
func WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		err := pollWhileRunning(ctx, nodes, node.Client.CheckReady)
		node.Client.Close()
		if err != nil {
			return fmt.Errorf("wait until %s is ready: %w", node.Name, err)
		}
	}
	return nil
}

// pollWhileRunning repeats attempt until it succeeds or is rejected as invalid or unauthorized, one of nodes exits, or ctx ends.
func pollWhileRunning(ctx context.Context, nodes []*Node, attempt func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || client.HasStatus(err, http.StatusBadRequest) || client.HasStatus(err, http.StatusUnauthorized) {
			return err
		}
		for _, node := range nodes {
			if !node.IsRunning() {
				return fmt.Errorf("%s exited; %s ends with:\n%s", node.Name, node.LogPath, node.ReadLogTail())
			}
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		}
	}
}

// ReadLogTail returns the last lines of the node's log, or the reason why it is unreadable.
func (n *Node) ReadLogTail() string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n")
}
