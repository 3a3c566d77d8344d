package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const redactionKey, revisionKey = "redaction", "revision"

// GetSettings returns the cached cluster settings, which are immutable and never nil.
func (c *Cluster) GetSettings() *settings.Settings { return c.cache.current.Load().settings }

// GetAgentSettings is GetSettings with the first revision that a forced recovery may have lost, or zero. An agent
// that has that revision or a later one may redact more than current.
func (c *Cluster) GetAgentSettings() (current *settings.Settings, firstLostRevision uint64) {
	entry := c.cache.current.Load()
	return entry.settings, entry.state.FirstLostRevision
}

// getSettings supplies the defaults for a cluster that was never updated.
func (s *clusterState) getSettings() *settings.Settings {
	if s.Settings != nil {
		return s.Settings
	}
	defaults := settings.NewDefault()
	if s.Topology != nil {
		defaults.ClusterID = s.Topology.ClusterID
	}
	return defaults
}

// FetchSettings is GetSettings after a poll of the metadata nodes, so it includes every committed update if one of the
// nodes that applied it answers.
func (c *Cluster) FetchSettings(ctx context.Context) (*settings.Settings, error) {
	const pollTimeout = 500 * time.Millisecond
	topology := c.GetTopology()
	if topology == nil {
		return nil, errNotInitialized
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var addresses []string
	for _, peer := range topology.getPlacement(metadataGroup).Peers {
		addresses = append(addresses, peer.Address)
	}
	c.refreshState(ctx, addresses)
	return c.GetSettings(), nil
}

// UpdateSettings commits the result of settings.ParseUpdate, and returns the settings afterwards. If update names a
// revision and took effect, it returns the settings that update gave, although later ones may have replaced them.
func (c *Cluster) UpdateSettings(ctx context.Context, update settings.Update) (*settings.Settings, error) {
	base := c.GetSettings()
	if err := c.commitChange(ctx, changeRequest{Command: command{UpdateSettings: update}}); err != nil {
		return nil, err
	}
	return c.cache.getState().findUpdateResult(base, update)
}

// maxSettingsDigestCount bounds the updates that may overtake one whose outcome can still be read.
const maxSettingsDigestCount = 32

type settingsDigest struct {
	Revision uint64 `json:"revision"`
	Hash     uint64 `json:"hash,string"`
}

func newSettingsDigest(content *settings.Settings) settingsDigest {
	return settingsDigest{content.Revision, xxhash.Sum64(content.Encode())}
}

func (s *clusterState) recordSettingsDigest() {
	if digest := newSettingsDigest(s.Settings); !slices.Contains(s.SettingsDigests, digest) {
		s.SettingsDigests = append(slices.Clone(s.SettingsDigests[max(0, len(s.SettingsDigests)+1-maxSettingsDigestCount):]), digest)
	}
}

// findUpdateResult returns the result of Cluster.UpdateSettings. base precedes the commit of update, and s follows it.
func (s *clusterState) findUpdateResult(base *settings.Settings, update settings.Update) (*settings.Settings, error) {
	current := s.getSettings()
	expected, err := base.ApplyUpdate(update)
	if err != nil || update[revisionKey] == nil || expected == base || current.Revision <= expected.Revision {
		return current, err
	}
	index := slices.IndexFunc(s.SettingsDigests, func(digest settingsDigest) bool { return digest.Revision == expected.Revision })
	if index < 0 {
		return nil, fmt.Errorf("%w: the outcome of the update is unknown: check it with 'retrace admin settings get'", ErrUnavailable)
	}
	if s.SettingsDigests[index] == newSettingsDigest(expected) {
		return expected, nil
	}
	return current, nil
}

// RefreshFromQuorum returns nil once the cached state includes every change that was committed before the call.
func (c *Cluster) RefreshFromQuorum(ctx context.Context) (err error) {
	known := c.cache.getState()
	if known.Topology == nil {
		return errNotInitialized
	}
	fetchDelta := func(ctx context.Context, peer raftgroup.Peer) (stateDelta, error) {
		address := c.resolveAddress(known.Topology, peer.Address)
		// Only the leader accepts an empty change, and only after a round trip to a quorum.
		if _, err := peerrpc.Call[struct{}](ctx, c.client, address, changePath, changeRequest{ClusterID: known.Topology.ClusterID}); err != nil {
			return stateDelta{}, err
		}
		return peerrpc.Call[stateDelta](ctx, c.client, address, deltaPath, known.Version)
	}
	for _, result := range peerrpc.CallEach(ctx, requestTimeout, known.Topology.getPlacement(metadataGroup).Peers, fetchDelta) {
		if result.Err == nil {
			c.cache.publish(known.applyDelta(&result.Response))
			if unsupported := c.cache.unsupported.Load(); unsupported != nil {
				return *unsupported
			}
			return nil
		}
		err = errors.Join(err, result.Err)
	}
	return fmt.Errorf("%w: the metadata group has no reachable leader: %w", ErrUnavailable, err)
}

// RestoreRedaction adds the redactions that agents still apply to the settings of a forced recovery. It does nothing once
// an operator has set the redaction again. A concurrent change of the state cancels it, so call it after each change.
func (c *Cluster) RestoreRedaction(ctx context.Context, reported []settings.Redaction) error {
	state := *c.cache.getState()
	current := state.getSettings()
	restored := *current
	for _, redaction := range reported {
		if restored.Redaction.Covers(redaction) {
			continue
		}
		merged := restored
		if merged.Redaction, merged.Revision = restored.Redaction.MergeWith(redaction), current.Revision+1; len(merged.Encode()) <= settings.MaxBytes {
			restored = merged
		}
	}
	if state.FirstLostRevision == 0 || restored.Revision == current.Revision {
		return nil
	}
	state.Version, state.Settings = state.Version+1, &restored // So the Reset applies only to the state that it copies.
	return c.commitChange(ctx, changeRequest{Command: command{Reset: &state}})
}

// setsRedaction reports whether update has the key redaction and applies to revision.
func setsRedaction(update settings.Update, revision uint64) bool {
	condition := update[revisionKey]
	return update[redactionKey] != nil && (condition == nil || string(condition) == strconv.FormatUint(revision, 10))
}

func (s *clusterState) validateSettingsUpdate(update settings.Update) error {
	if len(update) == 0 {
		return nil
	}
	if s.FirstLostRevision > 0 && update[redactionKey] == nil {
		return fmt.Errorf("a forced recovery may have lost the changes after settings revision %d, so this update must include the key %s",
			s.FirstLostRevision-1, redactionKey)
	}
	updated, err := s.getSettings().ApplyUpdate(update)
	if err == nil && len(updated.Encode()) > settings.MaxBytes {
		return fmt.Errorf("the settings would have %d bytes in all, expected at most %d", len(updated.Encode()), settings.MaxBytes)
	}
	return err
}
