package assembly

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxStatusDelay is just below the 40 s within which a trigger has a status.
const maxStatusDelay = 39500 * time.Millisecond

// maxLeaderClockError allows for a trigger and a revision that different leaders have dated.
const maxLeaderClockError = time.Second

// isStatusDue reports whether latest has finished the oldest pending trigger, which only later triggers keep pending, and whether
// that trigger can wait no longer for them.
func isStatusDue(latest *manifest.Manifest, oldest model.Trigger) bool {
	return latest.StoredAtUnixMicro > oldest.AcceptedAtUnixMicro+maxLeaderClockError.Microseconds() &&
		time.Since(time.UnixMicro(oldest.AcceptedAtUnixMicro)) >= maxStatusDelay &&
		slices.ContainsFunc(latest.Triggers, func(listed model.Trigger) bool { return listed.Name == oldest.Name })
}

// minActiveDuration is the time from a trigger beyond which a record cannot be verified before the status is due.
const minActiveDuration = 30 * time.Second

// finishedRevision is the last revision of a trace that has a status.
type finishedRevision struct {
	manifest.Manifest
	index           int
	firstFinishedAt time.Time
}

// wasStillActive reports whether a finished revision shows a running request that kept sending records until its status was due.
// That status holds until the next one, because further spans would otherwise replace each status at once.
func wasStillActive(finished *manifest.Manifest) bool {
	return finished.Facts.End-finished.Facts.TriggeredAt > minActiveDuration &&
		slices.ContainsFunc(finished.Gaps, func(gap manifest.Missing) bool { return gap.Reason == model.ReasonStillRunning })
}

// describeTrace converts the latest manifest of a trace. A finished status holds until a new trigger or new spans, so a
// pending trigger with no name does not change it.
func describeTrace(latest *manifest.Manifest, stored *model.StoredTrace) (*client.Trace, error) {
	trace := &client.Trace{
		Status:    client.StatusCollecting,
		Evidence:  string(latest.Evidence),
		Broadcast: latest.Broadcast,
		Missing:   []client.Missing{},
		Warnings:  []client.Warning{},
	}
	gap := model.GapSuspected
	if len(stored.Revisions) > 0 {
		gap, _ = manifest.GetGap(&stored.Revisions[len(stored.Revisions)-1]) // ListMissing returns the same error.
	}
	trace.Gap = gap.String()
	pendingIndex := slices.IndexFunc(stored.Pending, func(trigger model.Trigger) bool { return trigger.Name != "" })
	if len(stored.Revisions) == 0 || latest.Status == model.StatusCollecting || pendingIndex >= 0 && !isStatusDue(latest, stored.Pending[pendingIndex]) {
		return trace, nil
	}
	trace.Status, trace.FinishedAt = latest.Status.String(), convertTime(latest.StoredAtUnixMicro)
	if latest.WatchedUntilUnixMicro != 0 {
		trace.WatchedUntil = convertTime(latest.WatchedUntilUnixMicro)
	}
	entries, err := latest.ListMissing(stored.Revisions[len(stored.Revisions)-1].Shared)
	if pendingIndex >= 0 {
		trace.Status = client.StatusIncomplete
		entries = append(entries, manifest.Missing{
			Host: stored.Pending[pendingIndex].Host, Reason: model.ReasonStillRunning, Detail: "the hosts have not verified a later trigger yet",
		})
	}
	for _, missing := range entries {
		trace.Missing = append(trace.Missing, client.Missing{
			Host: missing.Host, Reason: string(missing.Reason), Confirmed: missing.Confirmed, Detail: missing.Detail, Unverified: missing.IsUnverified(),
			SpanID: formatSpanID(missing.SpanID), Destination: missing.Destination,
		})
	}
	for _, warning := range latest.Warnings {
		trace.Warnings = append(trace.Warnings, client.Warning{Kind: warning.Kind, Host: warning.Host, SpanID: formatSpanID(warning.SpanID)})
	}
	return trace, err
}

// MayTriggersCause reports whether pending can give status, which is not complete, to a trace whose latest revision has another.
func MayTriggersCause(pending []model.Trigger, status model.Status) bool {
	return slices.ContainsFunc(pending, func(trigger model.Trigger) bool {
		return trigger.Name != "" && (status == model.StatusCollecting || time.Since(time.UnixMicro(trigger.AcceptedAtUnixMicro)) >= maxStatusDelay)
	})
}

// GetStatus returns the status that a read of stored has. Its revisions need no span data.
func GetStatus(stored model.StoredTrace) (model.Status, error) {
	trace, err := new(Assembler).mergeRevisions(stored)
	switch {
	case err != nil:
		return 0, err
	case trace.Status == client.StatusComplete:
		return model.StatusComplete, nil
	case trace.Status == client.StatusIncomplete:
		return model.StatusIncomplete, nil
	}
	return model.StatusCollecting, nil
}

// formatSpanID returns the empty string for the zero ID.
func formatSpanID(id [8]byte) string {
	if id == [8]byte{} {
		return ""
	}
	return hex.EncodeToString(id[:])
}
