package manifest

import (
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
)

// IsUnverified reports whether no record refers to the entry's host, which only lacks proof.
func (m Missing) IsUnverified() bool {
	return strings.HasPrefix(m.Detail, unverifiedDetail) || strings.HasPrefix(m.Detail, Version1UnverifiedDetail)
}

// GetGap returns what the records of a revision show.
func GetGap(revision *model.Revision) (model.Gap, error) {
	stored, err := Decode(revision.Manifest)
	if err != nil {
		return model.GapUnknown, err
	}
	entries, err := stored.ListMissing(revision.Shared)
	isGap := func(entry Missing) bool { return !entry.IsUnverified() || stored.isOriginWithoutRecords(entry.Host) }
	switch {
	case stored.HasConfirmedLoss():
		return model.GapConfirmed, err
	case revision.Header.SpanCount == 0 || stored.Status == model.StatusCollecting && stored.Facts.HasGap || slices.ContainsFunc(entries, isGap):
		return model.GapSuspected, err
	}
	return model.GapNone, err
}
