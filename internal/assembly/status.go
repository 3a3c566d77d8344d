package assembly

import (
	"encoding/hex"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

func describeTrace(latest *manifest.Manifest, isPending bool) *client.Trace {
	trace := &client.Trace{
		Status:    client.StatusCollecting,
		Evidence:  string(latest.Evidence),
		Broadcast: latest.Broadcast,
		Missing:   []client.Missing{},
		Warnings:  []client.Warning{},
	}
	if isPending || latest.Status == model.StatusCollecting {
		return trace
	}
	trace.Status, trace.FinishedAt = latest.Status.String(), convertTime(latest.StoredAtUnixMicro)
	for _, missing := range latest.Missing {
		trace.Missing = append(trace.Missing,
			client.Missing{Host: missing.Host, Reason: string(missing.Reason), Confirmed: missing.Confirmed, Detail: missing.Detail})
	}
	for _, warning := range latest.Warnings {
		converted := client.Warning{Kind: string(warning.Kind), Host: warning.Host}
		if warning.SpanID != [8]byte{} {
			converted.SpanID = hex.EncodeToString(warning.SpanID[:])
		}
		trace.Warnings = append(trace.Warnings, converted)
	}
	return trace
}
