package uplink

import (
	"context"
	"fmt"
	"slices"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// Leave makes the host leave the fleet as of its last input, and returns nil once that is committed. It cannot be
// undone by this process, so the caller must not accept spans afterwards.
func (u *Uplink) Leave(ctx context.Context) error {
	u.lockAll()
	u.hello.IsLeaving, u.hello.IdleTime = true, u.buffer.GetIdleTime()
	u.sendToAllLocked(wire.AppendHello(nil, &u.hello))
	u.unlockAll()
	select {
	case <-u.departed:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("no coordinator confirmed the departure: %w", ctx.Err())
	}
}

// GetRecoveryAdvice says why a shard may need a forced recovery, or is empty.
func (u *Uplink) GetRecoveryAdvice() string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, c := range u.listRoutedConnectionsLocked() {
		if c.routing.RecoveryAdvice != "" {
			return c.routing.RecoveryAdvice
		}
	}
	return ""
}

// isSlowLocked reports whether the coordinator of c sheds this agent. It also consults the other connections, because the news may be queued behind span data on c.
func (c *connection) isSlowLocked(connections []*connection) bool {
	return slices.ContainsFunc(connections, func(other *connection) bool {
		return slices.ContainsFunc(other.routing.Targets, func(target wire.Target) bool {
			return target.Name == c.routing.Sender && target.GetWorkShare() <= c.shedThreshold
		})
	})
}
