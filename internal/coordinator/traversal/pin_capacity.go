package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A later pin can supply the spans that a full arena omitted, although the ring has since evicted earlier ones. That needs the
// count of spans that the host had delivered before the omission, which only earlier revisions record.

// setDeliveredCount records that the host has delivered the first spanCount spans of its summary.
func (t *trace) setDeliveredCount(host model.HostKey, spanCount uint32) {
	if t.deliveredCounts == nil {
		t.deliveredCounts = map[model.HostKey]uint32{}
	}
	t.deliveredCounts[host] = spanCount
}

// recordOmission precedes the merge of report into the part at index.
func (t *trace) recordOmission(index int, report *model.Report) {
	if part := &t.evidence.Parts[index]; report.Flags&model.ReportPinCapacity != 0 && part.Flags&manifest.HostPinCapacity == 0 {
		t.setDeliveredCount(part.Key, part.AccountedSpanCount)
	}
}

// restoreDeliveredCounts finds, for each host with manifest.HostPinCapacity in stored, the last revision without that flag.
func (t *trace) restoreDeliveredCounts(stored *manifest.Manifest, revisions []model.Revision) {
	t.deliveredCounts = nil
	for _, host := range stored.Hosts {
		for count := len(revisions) - 1; count > 0 && host.Flags&manifest.HostPinCapacity != 0; count-- {
			earlier, _ := decodeLastManifest(revisions[:count])
			index := slices.IndexFunc(earlier.Hosts, func(other manifest.Host) bool { return other.Name == host.Name })
			if index < 0 || earlier.Hosts[index].SummaryTag != host.SummaryTag || earlier.Hosts[index].EvictedSpanCount > 0 {
				break
			}
			if host = earlier.Hosts[index]; host.Flags&manifest.HostPinCapacity == 0 {
				t.setDeliveredCount(model.HashHostName(host.Name), host.AccountedSpanCount)
			}
		}
	}
}
