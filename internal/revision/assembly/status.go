package assembly

import (
	"cmp"
	"encoding/hex"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// describeTrace converts the last manifest of a trace, which package status has judged. The trace has spanCount spans.
func describeTrace(judged *manifest.Manifest, spanCount uint32) *client.Trace {
	trace := &client.Trace{
		Status:    judged.Status.String(),
		Gap:       status.GetGap(judged, spanCount).String(),
		Evidence:  string(judged.Evidence),
		Broadcast: judged.Broadcast,
		Missing:   []client.Missing{},
		Warnings:  []client.Warning{},
	}
	if judged.GrantedAtUnixMicro != 0 {
		trace.GrantedAt = convertTime(judged.GrantedAtUnixMicro)
	}
	if judged.Status == model.StatusCollecting {
		return trace
	}
	trace.FinishedAt = convertTime(getFinishTime(judged))
	if judged.WatchedUntilUnixMicro != 0 {
		trace.WatchedUntil = convertTime(judged.WatchedUntilUnixMicro)
	}
	for _, missing := range judged.ListMissing() {
		trace.Missing = append(trace.Missing, client.Missing{
			Host: missing.Host, Reason: string(missing.Reason), Confirmed: missing.Confirmed, Detail: missing.GetDetail(), Unverified: missing.IsUnverified(),
			SpanID: formatSpanID(missing.SpanID), Destination: missing.Destination,
		})
	}
	for _, warning := range judged.Warnings {
		trace.Warnings = append(trace.Warnings, client.Warning{Kind: warning.Kind, Host: warning.Host, SpanID: formatSpanID(warning.SpanID)})
	}
	return trace
}

func getFinishTime(finished *manifest.Manifest) (unixMicro int64) {
	return cmp.Or(finished.FinishedAtUnixMicro, finished.StoredAtUnixMicro)
}

// formatSpanID returns the empty string for the zero ID.
func formatSpanID(id [8]byte) string {
	if id == [8]byte{} {
		return ""
	}
	return hex.EncodeToString(id[:])
}
