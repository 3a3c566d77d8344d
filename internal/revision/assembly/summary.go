package assembly

import (
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

// SummarizeTrace returns the search result for the header of a trace's latest revision.
func SummarizeTrace(header *model.TraceHeader) client.Summary {
	summary := client.Summary{
		TraceID:       header.TraceID,
		Status:        header.Status.String(),
		Gap:           header.Gap.String(),
		ConfirmedLoss: header.ConfirmedLoss,
		HasError:      header.Terms.Contains(model.TermError, nil),
		AcceptedAt:    convertTime(header.AcceptedAtUnixMicro),
		DurationMS:    getMilliseconds(header),
		SpanCount:     int(header.SpanCount),
		HostCount:     int(header.HostCount),
		Services:      header.Terms.ListValues(model.TermService),
		TriggerNames:  header.Terms.ListValues(model.TermTrigger),
	}
	summary.RootService, summary.RootName = header.GetRoot()
	return summary
}

func getMilliseconds(header *model.TraceHeader) float64 {
	return float64(header.GetDuration()) / float64(time.Millisecond)
}
