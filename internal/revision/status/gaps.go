package status

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A record that arrives after its wait adds a revision, so the wait is short if a failure explains the gap.
const (
	// MaxGapWait is the wait for a gap that no failure explains.
	MaxGapWait = 35 * time.Second
	// explainedGapWait is the wait for a gap on a host that is unreachable or has lost input.
	explainedGapWait = 2 * time.Second
	// exportMargin covers the time from a span's export to its report.
	exportMargin = time.Second
)

// GetGap returns what the records of a judged trace with spanCount spans show.
func GetGap(judged *manifest.Manifest, spanCount uint32) model.Gap {
	switch {
	case judged.HasConfirmedLoss():
		return model.GapConfirmed
	case spanCount == 0 || judged.HasGap() || judged.HasSuspectHost():
		return model.GapSuspected
	}
	return model.GapNone
}

// addExceptions leaves in stored.Exceptions those of its own and of overlapping that apply. It gives each gap that one of them explains
// that exception's reason.
func addExceptions(stored *manifest.Manifest, overlapping []manifest.Exception) {
	overlapping = slices.Concat(stored.Exceptions, overlapping)
	stored.Exceptions = overlapping
	var applying []manifest.Exception
	for exception := range stored.IterateUnverified {
		applying = append(slices.Grow(applying, len(overlapping)-len(applying)), *exception)
	}
	var gaps []manifest.Missing
	for _, gap := range stored.Gaps {
		reason := findExplanation(gap, &stored.Facts, applying, overlapping)
		if reason != "" {
			gap.Reason, gap.SpanID, gap.Destination = reason, [8]byte{}, ""
		}
		isRedundant := reason != "" && (gap.Cause == manifest.CauseNoSpan || slices.ContainsFunc(gaps, func(listed manifest.Missing) bool {
			return listed.Host == gap.Host && listed.Reason == reason && (listed.Confirmed || !gap.Confirmed)
		}))
		if !isRedundant {
			gaps = append(gaps, gap)
		}
	}
	stored.Gaps, stored.Exceptions = gaps, applying
}

// findExplanation returns why the host of gap may lack the absent record, or the empty reason. A host that owed a record after the
// period loses it with any later failure.
func findExplanation(gap manifest.Missing, facts *manifest.Facts, applying, overlapping []manifest.Exception) model.Reason {
	isOwed := gap.Cause == manifest.CauseVisitEndAbsent || gap.Cause == manifest.CauseNoAnswer
	if gap.IsPermanent() || !isOwed && !gap.Cause.IsOnListedHost() && gap.Cause != manifest.CauseNoSpan {
		return ""
	}
	for index := 0; isOwed && index < len(overlapping); index++ {
		exception := &overlapping[index]
		hasFailed := exception.Reason == model.ReasonBufferLost || exception.Reason == model.ReasonUnreachable
		if exception.Host == gap.Host && hasFailed && exception.To >= facts.End {
			return exception.Reason
		}
	}
	for index := range applying {
		if exception := &applying[index]; exception.Host == gap.Host && exception.Scope != manifest.ScopeGap {
			return exception.Reason
		}
	}
	return ""
}

// GetGapWait returns the time for which a trace waits for absent records. Judge first adds the failures that the coverage log has.
func GetGapWait(judged *manifest.Manifest) (wait time.Duration) {
	if len(judged.Gaps) == 0 {
		return 0
	}
	isOverwrite := func(entry manifest.Missing) bool { return entry.Cause == manifest.CauseOverwritten }
	hasOverwrite, hasFailure := slices.ContainsFunc(judged.Gaps, isOverwrite), slices.ContainsFunc(judged.Gaps, isFailure)
	for exception := range judged.IterateUnverified {
		entry := exception.DescribeMissing()
		hasOverwrite, hasFailure = hasOverwrite || isOverwrite(entry), hasFailure || isFailure(entry)
	}
	exportWait := judged.Facts.ExportWait + exportMargin
	for _, gap := range judged.Gaps {
		switch {
		case gap.IsPermanent():
		case gap.Cause == manifest.CauseNoSpan, gap.Cause.IsOnUnknownHost() && hasFailure:
			wait = max(wait, exportWait)
		case gap.Cause.IsOnListedHost() && isExplained(gap):
			wait = max(wait, explainedGapWait)
		case gap.Cause.IsOnListedHost() && gap.Cause != manifest.CauseVisitEndAbsent && hasOverwrite:
			wait = max(wait, exportWait) // The absent record was probably overwritten.
		case gap.Cause.IsOnListedHost() || gap.Cause.IsOnUnknownHost():
			wait = MaxGapWait
		}
	}
	return wait
}

func isFailure(gap manifest.Missing) bool {
	if gap.Cause.IsOnListedHost() {
		return isExplained(gap)
	}
	return !gap.Cause.IsOnUnknownHost() && gap.Cause != manifest.CauseNoSpan
}

func isExplained(gap manifest.Missing) bool { return gap.Reason != gap.Cause.GetDefaultReason() }
