package evidence

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	kindInternal = tracepb.Span_SPAN_KIND_INTERNAL
	kindServer   = tracepb.Span_SPAN_KIND_SERVER
	kindClient   = tracepb.Span_SPAN_KIND_CLIENT
	kindProducer = tracepb.Span_SPAN_KIND_PRODUCER
	reportTime   = time.Minute
)

var (
	clusterKey = breadcrumb.NewKey("cluster")
	rootVisits = []model.Visit{{Flags: model.VisitRoot}}
	keyA, keyB = model.HashHostName("a"), model.HashHostName("b")
)

// fixture is a trace whose hosts each run a service with the host's name. It implements Fleet.
type fixture struct {
	*Trace
	scanner Scanner
}

func newFixture() *fixture {
	declared := settings.NewDefault()
	declared.EdgeServices, declared.ExternalDestinations = []string{"edge"}, []settings.Destination{settings.ParseDestination("*.partner.example")}
	f := &fixture{Trace: new(Trace), scanner: Scanner{Declarations: settings.NewMatcher(declared), BreadcrumbKey: clusterKey}}
	f.Reset()
	return f
}

func (f *fixture) getPartIndex(host string) int {
	if index := f.FindPart(model.HashHostName(host)); index >= 0 {
		return index
	}
	return f.AddPart(model.HashHostName(host), host)
}

// deliverReport adds a report and its spans, which report.SeenSpanCount does not include yet.
func (f *fixture) deliverReport(host string, report model.Report, spans ...*tracepb.Span) (hasChanged bool) {
	report.SummaryID, report.Terms = 1, model.AppendTerm(nil, model.TermService, host)
	report.SeenSpanCount += uint32(len(spans))
	index := f.getPartIndex(host)
	hasChanged = f.AddReport(index, 1, &report, reportTime)
	var encoder block.Encoder
	for _, span := range spans {
		encoder.AddSpan(otlptest.NewSource(host), otlptest.Marshal(span))
	}
	f.AddChunk(index, encoder.AppendBlock(nil), 0)
	f.Parts[index].AccountForSpans(true)
	return hasChanged
}

func (f *fixture) formatMissing() string {
	var entries []string
	for _, missing := range f.ListMissing(f.scanner.FindGaps(f.Trace)) {
		entry := strings.TrimSpace(fmt.Sprint(missing.Host, " ", missing.Reason, " ", missing.Destination))
		if missing.SpanID != [8]byte{} {
			entry += fmt.Sprint(" span=", missing.SpanID[7])
		}
		if missing.Confirmed {
			entry += " confirmed"
		}
		entries = append(entries, entry)
	}
	return strings.Join(entries, ", ")
}

// storeAndRestore replaces the trace with what its encoded manifest and its saved structure hold.
func (f *fixture) storeAndRestore(t *testing.T) (stored manifest.Manifest, header model.TraceHeader) {
	stored.Status = model.StatusCollecting
	f.scanner.PrepareToStore(f.Trace)
	f.GetFacts(&stored.Facts)
	f.Describe(&stored, &header)
	stored, err := manifest.Decode(stored.Append(nil))
	require.NoError(t, err)
	structure := f.SaveStructure()
	f.Reset()
	f.Restore(&stored, &header, structure)
	require.False(t, f.NeedsStoredSpans())
	return stored, header
}

func newSpan(id, parent byte, kind tracepb.Span_SpanKind, attributes ...*commonpb.KeyValue) *tracepb.Span {
	span := otlptest.NewSpan(1, "name", attributes...)
	if span.SpanId, span.Kind = []byte{7: id}, kind; parent != 0 {
		span.ParentSpanId = []byte{7: parent}
	}
	return span
}

func newHTTPCall(address, errorMessage string) *tracepb.Span {
	span := newSpan(2, 1, kindClient, otlptest.NewAttribute("server.address", address), otlptest.NewAttribute("http.request.method", "GET"))
	if errorMessage != "" {
		span.Status = &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR, Message: errorMessage}
	}
	return span
}

func newNestedCall(address string) *tracepb.Span {
	return newSpan(3, 2, kindClient, otlptest.NewAttribute("server.address", address))
}

func TestGapsOfUncountedSpans(t *testing.T) {
	type hostSpans = map[string][]*tracepb.Span
	const unresolved = "a call_unresolved ledger span=2"
	root, call := newSpan(1, 0, kindServer), newHTTPCall("ledger", "")
	lookup, localChild, linkedEntry := newSpan(3, 2, kindClient), newSpan(3, 9, kindInternal), newSpan(1, 9, kindServer)
	lookup.Name, localChild.Flags = "dns.lookup", uint32(tracepb.SpanFlags_SPAN_FLAGS_CONTEXT_HAS_IS_REMOTE_MASK)
	resolverCall := newHTTPCall("ledger", "")
	resolverCall.Name = "dns.Resolver/Lookup"
	linkedEntry.TraceState = "retrace=" + clusterKey.Format(breadcrumb.Exact{ParentSpanID: [8]byte{7: 9}, CallID: 1, Caller: keyB})
	for name, test := range map[string]struct {
		spans    hostSpans
		expected string
	}{
		"callee":                         {hostSpans{"a": {root, call}, "b": {newSpan(3, 2, kindServer)}}, ""},
		"no callee":                      {hostSpans{"a": {root, call}}, unresolved},
		"RPC in the package dns":         {hostSpans{"a": {root, resolverCall}}, unresolved},
		"repeated export":                {hostSpans{"a": {root, call, call}}, unresolved},
		"only an internal child":         {hostSpans{"a": {root, call, newSpan(3, 2, kindInternal)}}, unresolved},
		"only a name lookup":             {hostSpans{"a": {root, call, lookup}}, unresolved},
		"callee below an internal span":  {hostSpans{"a": {root, call, newSpan(3, 2, kindInternal)}, "b": {newSpan(4, 3, kindServer)}}, ""},
		"span ID shared with the callee": {hostSpans{"a": {root, call}, "b": {newSpan(2, 1, kindServer)}}, ""},
		"only a local database call":     {hostSpans{"a": {root, call, newSpan(3, 2, kindClient, otlptest.NewAttribute("db.system", "redis"))}}, unresolved},
		"database call below no address": {hostSpans{"a": {root, newSpan(2, 1, kindClient, otlptest.NewAttribute("peer.service", "ledger")), newSpan(3, 2, kindClient, otlptest.NewAttribute("db.system", "redis"))}}, "a call_unresolved scope=otlptest span=2"},
		"only a call to another host":    {hostSpans{"a": {root, call, newNestedCall("auth")}, "b": {newSpan(4, 3, kindServer)}}, unresolved},
		"only a call to another port":    {hostSpans{"a": {root, newHTTPCall("ledger:1", ""), newNestedCall("ledger:2")}, "b": {newSpan(4, 3, kindServer)}}, unresolved},
		"only a call with no address":    {hostSpans{"a": {root, call, newSpan(3, 2, kindClient)}, "b": {newSpan(4, 3, kindServer)}}, unresolved},
		"only a message":                 {hostSpans{"a": {root, call, newSpan(3, 2, kindProducer, otlptest.NewAttribute("messaging.destination.name", "audit"))}, "b": {newSpan(4, 3, kindServer)}}, unresolved},
		"two layers with no address":     {hostSpans{"a": {root, newSpan(2, 1, kindClient), newSpan(3, 2, kindClient)}, "b": {newSpan(4, 3, kindServer)}}, ""},
		"lower layer of the same call":   {hostSpans{"a": {root, call, newNestedCall("ledger")}, "b": {newSpan(4, 3, kindServer)}}, ""},
		"name with a search domain":      {hostSpans{"a": {root, call, newNestedCall("ledger.payments.svc")}, "b": {newSpan(4, 3, kindServer)}}, ""},
		"name with the same prefix":      {hostSpans{"a": {root, call, newNestedCall("ledger-auth")}, "b": {newSpan(4, 3, kindServer)}}, unresolved},
		"external destination":           {hostSpans{"a": {root, newHTTPCall("api.partner.example", "")}}, ""},
		"database":                       {hostSpans{"a": {root, newSpan(2, 1, kindClient, otlptest.NewAttribute("db.system", "redis"))}}, ""},
		"refused last attempt":           {hostSpans{"a": {root, newHTTPCall("ledger", "connect: connection refused")}}, unresolved},
		"timeout":                        {hostSpans{"a": {root, newHTTPCall("ledger", "deadline exceeded")}}, unresolved},
		"absent remote parent":           {hostSpans{"a": {newSpan(1, 9, kindServer)}}, "a parent_not_found a span=1"},
		"absent local parent":            {hostSpans{"a": {root, localChild}}, "a parent_not_found span=3"},
		"edge service":                   {hostSpans{"edge": {newSpan(1, 9, kindServer)}}, ""},
		"edge service with a breadcrumb": {hostSpans{"edge": {linkedEntry}}, "edge parent_not_found edge span=1"},
		"cycle of parents":               {hostSpans{"a": {newSpan(1, 2, kindInternal), newSpan(2, 1, kindInternal), newSpan(3, 1, kindServer)}}, "a parent_not_found"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, hosts := range [][]string{{"a", "b", "edge"}, {"edge", "b", "a"}} {
				f := newFixture()
				for _, host := range hosts {
					if spans := test.spans[host]; spans != nil {
						f.deliverReport(host, model.Report{Flags: model.ReportHintSpans}, spans...)
					}
				}
				require.Equal(t, test.expected, f.formatMissing())
			}
		})
	}
}

func TestGapsOfACountedVisit(t *testing.T) {
	for name, test := range map[string]struct {
		report   model.Report
		expected string
	}{
		"unsent call":        {model.Report{Calls: []model.Call{{ID: 1, Flags: model.CallNoCallee}}}, ""},
		"unknown callee":     {model.Report{Calls: []model.Call{{ID: 1, SpanID: [8]byte{7: 1}}}}, "a call_unresolved span=1"},
		"known callee":       {model.Report{Calls: []model.Call{{ID: 1, Callee: keyB}}}, "b call_unresolved"},
		"absent call":        {model.Report{Visits: []model.Visit{{CallID: 1, Caller: keyB}}}, "b spans_dropped"},
		"open visit":         {model.Report{Visits: []model.Visit{{Flags: model.VisitContinuation | model.VisitOpen}}}, "a still_running"},
		"dropped breadcrumb": {model.Report{Flags: model.ReportRecordsDropped}, "a spans_dropped"},
		"dropped span":       {model.Report{Flags: model.ReportSpansDropped}, "a spans_dropped confirmed"},
		"overwritten span":   {model.Report{SeenSpanCount: 1, EvictedSpanCount: 1}, "a evicted confirmed"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.report.Visits = append(test.report.Visits, rootVisits...)
			f.getPartIndex("b")
			f.deliverReport("a", test.report, newSpan(1, 0, kindServer))
			require.Equal(t, test.expected, f.formatMissing())
		})
	}
}

func TestConsumerInAnotherTraceIsTheCalleeOfItsProducerOnly(t *testing.T) {
	f, topic := newFixture(), otlptest.NewAttribute("messaging.destination.name", "orders")
	f.deliverReport("b", model.Report{Visits: []model.Visit{{ParentSpanID: [8]byte{7: 2}, Flags: model.VisitRemoteParent | model.VisitMessage}}})
	stored, _ := f.storeAndRestore(t)
	require.True(t, stored.Facts.HasMessage)
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans}, newSpan(1, 0, kindServer), newSpan(2, 1, kindProducer, topic), newSpan(3, 1, kindProducer, topic))
	require.Regexp(t, `^a call_unresolved \S*orders span=3$`, f.formatMissing())
}

func TestRestoredTraceContinuesFromItsOpenCalls(t *testing.T) {
	f := newFixture()
	caller := model.Report{Visits: rootVisits, Calls: []model.Call{{ID: 1}, {ID: 2}}, TraceAge: time.Second}
	f.deliverReport("a", caller, newSpan(1, 0, kindServer))
	caller.SeenSpanCount = 1
	f.deliverReport("b", model.Report{Visits: []model.Visit{{CallID: 1, Caller: keyA}}}, newSpan(2, 1, kindServer))
	f.storeAndRestore(t)
	require.False(t, f.deliverReport("a", caller))
	require.Equal(t, "a call_unresolved", f.formatMissing())

	f.deliverReport("c", model.Report{Visits: []model.Visit{{CallID: 2, Caller: keyA}}}, newSpan(3, 1, kindServer))
	// The report repeats call 1, whose visit only the stored revision has.
	require.True(t, f.deliverReport("a", caller, newSpan(4, 1, kindInternal)))
	require.Empty(t, f.formatMissing())
	stored, header := f.storeAndRestore(t)
	require.Equal(t, manifest.Facts{Start: reportTime - time.Second}, stored.Facts)
	require.Equal(t, manifest.EvidenceExact, stored.Evidence)
	require.EqualValues(t, 4, header.SpanCount)
}

func TestCountedSpansAreScannedOnlyIfAGapRemainsWithoutThem(t *testing.T) {
	newEntry := func(parent byte, callID model.CallID) *tracepb.Span {
		span := newSpan(3, parent, kindServer)
		if callID != 0 {
			span.TraceState = "retrace=" + clusterKey.Format(breadcrumb.Exact{ParentSpanID: [8]byte{7: parent}, CallID: callID, Caller: keyA})
		}
		return span
	}
	calls := []model.Call{{ID: 1, SpanID: [8]byte{7: 2}}}
	for name, test := range map[string]struct {
		calls             []model.Call
		callee            string
		entry             *tracepb.Span
		expectedLinkCount int
		expected          string
	}{
		"call ID in tracestate":    {calls, "b", newEntry(2, 1), 1, ""},
		"no tracestate":            {calls, "b", newEntry(2, 0), 1, ""},
		"unrecorded call":          {nil, "b", newEntry(2, 0), 3, ""},
		"call to an edge service":  {nil, "edge", newEntry(2, 0), 3, ""},
		"parent that made no call": {calls, "b", newEntry(9, 1), 3, "b parent_not_found b span=3"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.deliverReport("a", model.Report{Visits: rootVisits, Calls: test.calls}, newSpan(1, 0, kindServer), newHTTPCall("ledger", ""))
			f.deliverReport(test.callee, model.Report{Flags: model.ReportHintSpans}, test.entry)
			require.Equal(t, test.expected, f.formatMissing())
			require.Len(t, f.structure.links, test.expectedLinkCount)
			_, header := f.storeAndRestore(t)
			require.EqualValues(t, 3, header.SpanCount)
		})
	}
}

// The Go library records a call from the span of another SDK in a continuation.
func TestCallOfAContinuationDoesNotProveItsSpan(t *testing.T) {
	f, visits := newFixture(), []model.Visit{{Flags: model.VisitRoot}, {Flags: model.VisitContinuation}}
	f.deliverReport("a", model.Report{Visits: visits, Calls: []model.Call{{ID: 1, SpanID: [8]byte{7: 2}}}}, newSpan(1, 0, kindServer))
	f.deliverReport("b", model.Report{Flags: model.ReportHintSpans}, newSpan(3, 2, kindServer))
	require.Equal(t, "b parent_not_found b span=3, a call_unresolved span=2", f.formatMissing())
}

// Host b injects the context that it extracted, so its call names span 2, which host a never exported.
func TestCallWithAForwardedContextDoesNotProveItsSpan(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestored=", isRestored), func(t *testing.T) {
			f, visits, spanID := newFixture(), []model.Visit{{Flags: model.VisitRoot}, {Flags: model.VisitContinuation}}, [8]byte{7: 2}
			f.deliverReport("a", model.Report{Visits: visits, Calls: []model.Call{{ID: 1, SpanID: spanID}}}, newSpan(1, 0, kindServer))
			inbound := model.Visit{CallID: 1, Caller: keyA}
			if isRestored {
				f.deliverReport("b", model.Report{Visits: []model.Visit{inbound}, Calls: []model.Call{{ID: 2, SpanID: spanID}}})
				f.storeAndRestore(t)
			}
			f.deliverReport("b", model.Report{Visits: []model.Visit{inbound, inbound}, Calls: []model.Call{{ID: 2, SpanID: spanID}}}, newSpan(3, 2, kindServer))
			entry := newSpan(4, 2, kindServer)
			entry.TraceState = "retrace=" + clusterKey.Format(breadcrumb.Exact{ParentSpanID: spanID, CallID: 2, Caller: keyB})
			f.deliverReport("c", model.Report{Flags: model.ReportHintSpans}, entry)
			require.Equal(t, "c parent_not_found c span=4", f.formatMissing())
		})
	}
}

func TestHeaderCountsARepeatedSpanOnce(t *testing.T) {
	f, root := newFixture(), newSpan(1, 0, kindServer)
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans}, root, root, newSpan(1, 0, kindInternal))
	require.Empty(t, f.formatMissing())
	for range 2 {
		stored, header := f.storeAndRestore(t)
		require.EqualValues(t, 2, header.SpanCount)
		require.Equal(t, manifest.EvidenceInferred, stored.Evidence)
	}
}

func TestLostBufferIsAGapOnlyBeforeDelivery(t *testing.T) {
	for isDelivered, expected := range map[bool]string{true: "", false: "a buffer_lost confirmed"} {
		f := newFixture()
		index := f.getPartIndex("a")
		if f.AddReport(index, 1, &model.Report{SummaryID: 1, SeenSpanCount: 1, Visits: rootVisits}, reportTime); isDelivered {
			f.Parts[index].AccountForSpans(true)
		}
		require.Equal(t, !isDelivered, f.CheckSummary(index, 2, new(model.Report), true))
		require.Equal(t, !isDelivered, f.HasLoss())
		require.Equal(t, expected, f.formatMissing())
	}
}

func TestWideRequestHasAGapUntilItsLastVisit(t *testing.T) {
	f, caller := newFixture(), model.Report{Visits: rootVisits}
	for index := range 300 {
		caller.Calls = append(caller.Calls, model.Call{ID: model.CallID(index + 1)})
	}
	f.deliverReport("a", caller)
	for _, call := range caller.Calls {
		require.Equal(t, "a call_unresolved", f.formatMissing())
		f.deliverReport(fmt.Sprint("host-", call.ID), model.Report{Visits: []model.Visit{{CallID: call.ID, Caller: keyA}}})
	}
	require.Empty(t, f.formatMissing())
}

func TestRootInALaterPinDatesTheRequest(t *testing.T) {
	for name, test := range map[string]struct {
		evictedSpanCount uint32
		expectedStart    time.Duration
	}{
		"only the stored span is omitted": {1, reportTime - 7*time.Second},
		"another span is lost":            {2, reportTime - 7*time.Second - model.LateWindow},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.deliverReport("a", model.Report{Flags: model.ReportHintSpans, TraceAge: time.Second}, newSpan(2, 1, kindInternal))
			f.storeAndRestore(t)
			report := model.Report{Flags: model.ReportHintSpans, TraceAge: 7 * time.Second, SeenSpanCount: test.evictedSpanCount, EvictedSpanCount: test.evictedSpanCount}
			f.deliverReport("a", report, newSpan(1, 0, kindServer))
			stored, _ := f.storeAndRestore(t)
			require.Equal(t, test.expectedStart, stored.Facts.Start)
		})
	}
}

// The first revision precedes the search for gaps, which alone finds that the entry span is a root.
func TestEntryOfAnEdgeServiceDoesNotBoundTheStart(t *testing.T) {
	f := newFixture()
	f.deliverReport("edge", model.Report{Flags: model.ReportHintSpans, TraceAge: time.Second}, newSpan(1, 9, kindServer))
	f.storeAndRestore(t)
	require.Empty(t, f.formatMissing())
	stored, _ := f.storeAndRestore(t)
	require.Equal(t, reportTime-time.Second-model.LateWindow, stored.Facts.Start)
}

func TestEarlierRootInALaterPinExtendsThePeriod(t *testing.T) {
	f := newFixture()
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans, TraceAge: time.Second}, newSpan(1, 0, kindServer))
	f.storeAndRestore(t)
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans, TraceAge: 7 * time.Second, SeenSpanCount: 1, EvictedSpanCount: 1}, newSpan(2, 0, kindServer))
	stored, _ := f.storeAndRestore(t)
	require.Equal(t, reportTime-7*time.Second, stored.Facts.Start)
}

func TestEvictedSpanIsNoConfirmedLossIfAnExporterMayHaveRepeatedIt(t *testing.T) {
	for flags, expected := range map[model.ReportFlags]string{0: "a evicted confirmed", model.ReportEvictedMayRepeat: "a evicted"} {
		f := newFixture()
		f.deliverReport("a", model.Report{Flags: flags, Visits: rootVisits, SeenSpanCount: 1, EvictedSpanCount: 1}, newSpan(1, 0, kindServer))
		require.Equal(t, expected, f.formatMissing())
	}
}

func TestOneCalleeResolvesOnlyOneCallOfASpan(t *testing.T) {
	for name, test := range map[string]struct{ producerFlags, consumerFlags model.ReportFlags }{
		"stock span on the producer's host": {model.ReportHintSpans, 0},
		"stock span on the consumer's host": {0, model.ReportHintSpans},
	} {
		t.Run(name, func(t *testing.T) {
			f, calls := newFixture(), []model.Call{{ID: 1, SpanID: [8]byte{7: 2}}, {ID: 2, SpanID: [8]byte{7: 2}}}
			f.deliverReport("a", model.Report{Flags: test.producerFlags, Visits: rootVisits, Calls: calls}, newSpan(1, 0, kindServer), newSpan(2, 1, kindProducer))
			f.deliverReport("b", model.Report{Flags: test.consumerFlags, Visits: []model.Visit{{CallID: 1, Caller: keyA}}}, newSpan(3, 2, kindServer))
			for range 2 {
				require.Regexp(t, `^a call_unresolved.* span=2$`, f.formatMissing())
				f.storeAndRestore(t)
			}
			f.deliverReport("c", model.Report{Visits: []model.Visit{{CallID: 2, Caller: keyA}}}, newSpan(4, 2, kindServer))
			require.Empty(t, f.formatMissing())
		})
	}
}

func TestTruncatedSummaryDoesNotClearADroppedSpan(t *testing.T) {
	f := newFixture()
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans | model.ReportSpansDropped}, newSpan(1, 0, kindServer))
	f.storeAndRestore(t)
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans | model.ReportSummaryTruncated, SeenSpanCount: 1}, newSpan(2, 1, kindInternal))
	require.Equal(t, "a spans_dropped confirmed", f.formatMissing())
}

func TestSpanThatPrecedesTheRootWidensThePeriod(t *testing.T) {
	f := newFixture()
	f.deliverReport("a", model.Report{Flags: model.ReportHintSpans, TraceAge: time.Second}, newSpan(1, 0, kindServer))
	f.storeAndRestore(t)
	f.deliverReport("b", model.Report{Flags: model.ReportHintSpans, TraceAge: 20 * time.Second}, newSpan(2, 1, kindServer))
	stored, _ := f.storeAndRestore(t)
	require.Equal(t, reportTime-20*time.Second, stored.Facts.Start)
}
