package pagereader

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/index"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// Trace holds the pages whose revisions make up a trace.
type Trace struct {
	Pages     []segment.Page
	Positions []int64 // Of each of Pages.
	// FirstPosition is that of Pages[0], or of its lost predecessor. The trace expires with the pack that holds it.
	FirstPosition int64
	SegmentLoss   history.Loss
	ExpiryLoss    history.Loss         // See continuesExpiredHistory.
	PayloadLosses map[int]history.Loss // By the index in Pages.
	// LostRevision is not nil if there are no pages, but a lost segment lists the trace.
	LostRevision     *model.Revision
	DroppedTermBytes int64          // See dropRepeatedTerms.
	LargePage        index.Location // Zero, or that of the only page if a backup streams its span data.
}

// ListStoredRevisions returns the revisions in commit order, each with its own losses. Copies of a trace hold these.
func (t *Trace) ListStoredRevisions() (revisions []model.Revision, err error) {
	for index := range t.Pages {
		first := len(revisions)
		revisions = append(append(revisions, t.Pages[index].Earlier...), t.Pages[index].Revision)
		for ; first < len(revisions) && err == nil; first++ {
			err = history.MarkStorageLoss(&revisions[first], t.PayloadLosses[index], manifest.CauseLostFragment)
		}
	}
	history.RemoveObsoletePartMarks(revisions)
	if len(revisions) > 0 && err == nil {
		err = history.MarkStorageLoss(&revisions[len(revisions)-1], t.SegmentLoss, manifest.CauseLostSegment)
	}
	if len(revisions) > 0 && err == nil {
		err = history.MarkStorageLoss(&revisions[len(revisions)-1], t.ExpiryLoss, manifest.CauseEarlierSpansExpired)
	}
	return revisions, err
}

// continuesExpiredHistory reports whether page follows a revision that was accepted before all of t. Only a split trace has one.
func (t *Trace) continuesExpiredHistory(page *segment.Page) bool {
	if len(t.Pages) == 0 || len(page.Earlier) > 0 || page.Header.Revision == 1 {
		return false
	}
	isAsOld := func(revision model.Revision) bool {
		return revision.Header.AcceptedAtUnixMicro <= page.Header.AcceptedAtUnixMicro
	}
	return !slices.ContainsFunc(t.Pages, func(kept segment.Page) bool {
		return isAsOld(kept.Revision) || slices.ContainsFunc(kept.Earlier, isAsOld)
	})
}

// ListRevisions returns the revisions in commit order, or nil for an unknown trace. The last one describes the whole trace.
func (t *Trace) ListRevisions() ([]model.Revision, error) {
	if t.LostRevision != nil {
		return []model.Revision{*t.LostRevision}, nil
	}
	revisions, err := t.ListStoredRevisions()
	if len(revisions) > 0 && err == nil && t.SegmentLoss != history.NoLoss {
		last := &revisions[len(revisions)-1]
		last.Header.Status = model.StatusIncomplete // The lost revision may be the one that finished the trace.
		err = history.MarkStorageLoss(last, t.SegmentLoss, manifest.CauseLostSegment)
	}
	if err != nil {
		return nil, err
	}
	return history.Summarize(revisions)
}

// AddPayloadLoss records that the span data of a page could not be read.
func (t *Trace) AddPayloadLoss(pageIndex int, loss history.Loss) {
	if t.PayloadLosses == nil {
		t.PayloadLosses = make(map[int]history.Loss)
	}
	t.PayloadLosses[pageIndex] = loss
}

// DropLostPayloads records the payloads that are lost. With WithData, a read of the payloads must follow, which settles
// whether an accepted loss concerns this trace.
func (t *Trace) DropLostPayloads(state *catalog.Catalog, withData bool) {
	for index := range t.Pages {
		if page := &t.Pages[index]; page.HasPayload() {
			if blob, _ := state.FindBlob(page.Payload.Stripe.Blob); blob.IsLost(page.Payload.Stripe.Extent, page.Payload.Range) {
				page.Payload = segment.Pointer{}
				t.AddPayloadLoss(index, history.ConfirmedLoss)
			} else if blob.IsLossAccepted && !withData {
				t.AddPayloadLoss(index, history.PossibleLoss)
			}
		}
	}
}

// AwaitsRepair reports whether a payload that could not be read may return with the repair of its blob. A copy would make its loss permanent.
func (t *Trace) AwaitsRepair(state *catalog.Catalog) bool {
	return len(t.PayloadLosses) > 0 && state.HasUndeterminedLoss()
}

// GetReplacingPosition returns the position of the page that has replaced the earlier pages of the trace, or zero.
func (t *Trace) GetReplacingPosition() int64 {
	if len(t.Pages) == 0 || len(t.Pages[0].Earlier) == 0 {
		return 0
	}
	return t.Positions[0]
}

// CountRevisions counts the revisions of the first pageCount pages.
func (t *Trace) CountRevisions(pageCount int) int {
	if pageCount == 0 {
		return 0
	}
	return len(t.Pages[0].Earlier) + pageCount
}

// CountFinishedPages returns the count of pages up to the last finished one before position.
func (t *Trace) CountFinishedPages(position int64) int {
	count := len(t.Pages)
	for count > 0 && (t.Positions[count-1] >= position || t.Pages[count-1].Header.Status == model.StatusCollecting) {
		count--
	}
	return count
}

// FindExportedPart returns FinishedTrace.ExportedPart for the segment at position.
func (t *Trace) FindExportedPart(position int64) *model.Revision {
	if count := t.CountFinishedPages(position); count > 0 && history.HasPartMark(t.Pages[count-1].Revision) {
		return &t.Pages[count-1].Revision
	}
	return nil
}

// ListSearchedRevisions is ListRevisions with the acceptance time of the last page, which is the sort key of its row.
func (t *Trace) ListSearchedRevisions() ([]model.Revision, error) {
	revisions, err := t.ListRevisions()
	if err == nil && len(t.Pages) > 0 {
		revisions[len(revisions)-1].Header.AcceptedAtUnixMicro = t.Pages[len(t.Pages)-1].Header.AcceptedAtUnixMicro
	}
	return revisions, err
}

// IsSplit reports whether a later page starts the trace again, or the last page describes only a part of it.
func (t *Trace) IsSplit() (bool, error) {
	if len(t.Pages) > 1 && slices.ContainsFunc(t.Pages[1:], func(page segment.Page) bool { return page.Header.Revision == 1 }) {
		return true, nil
	}
	revisions, err := t.ListStoredRevisions()
	return history.HasSeveralHeads(revisions), err
}
