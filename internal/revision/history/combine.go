package history

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func findHost(hosts []manifest.Host, name string) int {
	return slices.IndexFunc(hosts, func(host manifest.Host) bool { return host.Name == name })
}

// combineHeads adds the hosts, triggers, missing entries and search fields of others to base. The host indexes of
// base.Data stay valid. After an error, base is unchanged.
func combineHeads(base *model.Revision, others []model.Revision) error {
	result := *base
	combined, err := manifest.Read(base)
	for index := 0; index < len(others) && err == nil; index++ {
		err = addManifest(&combined, &others[index])
		addHeader(&result.Header, &others[index].Header)
	}
	if err != nil {
		return err
	}
	if result.Header.HostCount = uint32(len(combined.Hosts)); result.Header.SpanCount > 0 {
		combined.Gaps = slices.DeleteFunc(combined.Gaps, func(gap manifest.Missing) bool { return gap.Reason == model.ReasonNotFound && !gap.Confirmed })
	}
	encodeManifest(&result, &combined)
	*base = result
	return nil
}

type term struct {
	kind  model.TermKind
	value string
}

// containsTerms reports whether terms has all that a successor inherits from a revision with inherited.
func containsTerms(terms, inherited model.Terms) bool {
	isListed := make(map[term]bool)
	for kind, value := range terms.All() {
		isListed[term{kind, string(value)}] = true
	}
	for kind, value := range inherited.All() {
		if kind != model.TermUnreachable && !isListed[term{kind, string(value)}] {
			return false
		}
	}
	return true
}

func addHeader(combined, added *model.TraceHeader) {
	interval := otlp.NewInterval(combined.StartUnixNano, combined.EndUnixNano).Union(otlp.NewInterval(added.StartUnixNano, added.EndUnixNano))
	combined.StartUnixNano, combined.EndUnixNano = interval.StartUnixNano, interval.EndUnixNano
	combined.SpanCount += added.SpanCount
	isListed, terms := make(map[term]bool), slices.Concat(combined.Terms, added.Terms)
	combined.Terms = nil
	for kind, value := range terms.All() {
		if key := (term{kind, string(value)}); !isListed[key] {
			isListed[key], combined.Terms = true, model.AppendTerm(combined.Terms, kind, value)
		}
	}
}

// isDerivedFromSpans reports whether a leader finds the entry again in the stored spans, for as long as it applies.
func isDerivedFromSpans(stored *manifest.Manifest, entry manifest.Missing) bool {
	index := findHost(stored.Hosts, entry.Host)
	isStructural := entry.Reason == model.ReasonParentNotFound || entry.Reason == model.ReasonCallUnresolved
	return !entry.Confirmed && (entry.Reason == model.ReasonNotFound ||
		isStructural && len(stored.Progress.OpenCalls) == 0 && index >= 0 && stored.Hosts[index].Flags&manifest.HostUncounted != 0)
}

func addManifest(combined *manifest.Manifest, revision *model.Revision) error {
	added, err := manifest.Read(revision)
	if err != nil {
		return err
	}
	for _, entry := range added.ListMissing() {
		if !isDerivedFromSpans(&added, entry) {
			entry = entry.MarkPermanent() // A leader continues with the calls and the period of combined only.
		}
		// A storage loss stays with its own revision.
		if !isStorageGap(entry) && !slices.ContainsFunc(combined.Gaps, func(gap manifest.Missing) bool { return gap.MarkPermanent() == entry.MarkPermanent() }) {
			combined.Gaps = append(combined.Gaps, entry)
		}
	}
	for _, trigger := range added.Triggers {
		combined.Triggers = model.MergeTrigger(combined.Triggers, trigger)
	}
	if len(combined.Hosts) == 0 || len(added.Hosts) > 0 && added.Evidence == manifest.EvidenceInferred {
		combined.Evidence = added.Evidence
	}
	progress := &combined.Progress
	for _, host := range added.Hosts {
		progress.Flags &^= manifest.TraceClosed
		if index := findHost(combined.Hosts, host.Name); index >= 0 {
			known := &combined.Hosts[index]
			known.Flags, known.EvictedSpanCount = known.Flags|host.Flags, max(known.EvictedSpanCount, host.EvictedSpanCount)
		} else if combined.Hosts = append(combined.Hosts, host); len(progress.HostStarts) > 0 {
			progress.HostStarts = append(progress.HostStarts, manifest.HostStart{StartedAt: manifest.MaxTime, StalledAt: manifest.MaxTime})
		}
	}
	combined.Broadcast, combined.Warnings = combined.Broadcast || added.Broadcast, append(combined.Warnings, added.Warnings...)
	return nil
}
