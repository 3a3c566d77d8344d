package coordinator

import (
	"context"
	"errors"
	"time"
)

const settingsRetryInterval = 100 * time.Millisecond

var errRedactionUnknown = errors.New("a forced recovery may have lost a redaction, and no operator has set it again")

// settingsConfirmer keeps a new agent from copying spans under a weaker redaction than the last committed one.
type settingsConfirmer struct{ node *Node }

// confirmAgentSettings runs until ctx ends.
func (n *Node) confirmAgentSettings(ctx context.Context) {
	confirmer := settingsConfirmer{node: n}
	for ctx.Err() == nil {
		changed := n.cluster.Changed()
		err := confirmer.restoreRedaction(ctx)
		if err == nil {
			err = n.hub.ConfirmSettings(func() error { return confirmer.refreshSettings(ctx) })
		}
		var retry <-chan time.Time
		if err != nil && !errors.Is(err, errRedactionUnknown) { // Only a change of the settings ends that error.
			n.logger.Debug("confirm the settings for new agents", "error", err)
			retry = time.After(settingsRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-n.hub.SettingsReported():
		case <-retry:
		}
	}
}

// publishSettings passes the cached settings to the hub, and reports whether a forced recovery may have lost later ones.
func (c *settingsConfirmer) publishSettings() (mayBeLost bool) {
	current, firstLostRevision := c.node.cluster.GetAgentSettings()
	c.node.hub.SetSettings(current, firstLostRevision)
	return firstLostRevision > 0
}

func (c *settingsConfirmer) restoreRedaction(ctx context.Context) error {
	if !c.publishSettings() {
		return nil
	}
	return c.node.cluster.RestoreRedaction(ctx, c.node.hub.ListLostRedactions())
}

func (c *settingsConfirmer) refreshSettings(ctx context.Context) error {
	if err := c.node.cluster.RefreshFromQuorum(ctx); err != nil {
		return err
	}
	if c.publishSettings() { // The only copy may have been on the lost disks, or be on an agent that is down.
		return errRedactionUnknown
	}
	return nil
}
