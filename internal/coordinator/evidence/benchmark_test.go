package evidence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// benchmarkHost is one host's report of a request. It arrives before the revision with revisionIndex.
type benchmarkHost struct {
	name          string
	key           model.HostKey
	report        model.Report
	spans         []*tracepb.Span
	blocks        []byte
	revisionIndex int
}

const lateRevisionCount = 2

// newBenchmarkRequest returns a random call tree of 20 hosts. The last stockCount hosts of a random order have stock SDKs, whose spans
// arrive late. The root also calls an external destination.
func newBenchmarkRequest(random *rand.Rand, stockCount int) []benchmarkHost {
	hosts := make([]benchmarkHost, 20)
	for _, index := range random.Perm(len(hosts) - 1)[:stockCount] {
		hosts[index+1].revisionIndex = 1 + random.IntN(lateRevisionCount)
	}
	addSpan := func(host *benchmarkHost, parent []byte, kind tracepb.Span_SpanKind, address string) (id [8]byte) {
		span := newSpan(0, 0, kind, otlptest.NewAttribute("http.request.method", "GET"), otlptest.NewAttribute("server.address", address))
		id = encodeSpanID(random.Uint64())
		span.SpanId, span.ParentSpanId, host.spans = id[:], parent, append(host.spans, span)
		return id
	}
	addCall := func(caller *benchmarkHost, address string) model.Call {
		call := model.Call{ID: model.CallID(random.Uint64()), SpanID: addSpan(caller, caller.spans[0].SpanId, kindClient, address)}
		if caller.revisionIndex == 0 {
			caller.report.Calls = append(caller.report.Calls, call)
		}
		return call
	}
	for index := range hosts {
		host := &hosts[index]
		host.name = fmt.Sprint("host-", index)
		host.key = model.HashHostName(host.name)
		if index == 0 {
			addSpan(host, nil, kindServer, host.name)
			addCall(host, "api.partner.example")
			host.report.Visits = rootVisits
			continue
		}
		caller := &hosts[random.IntN(index)]
		call := addCall(caller, host.name)
		addSpan(host, call.SpanID[:], kindServer, host.name)
		addSpan(host, host.spans[0].SpanId, kindInternal, host.name)
		switch {
		case host.revisionIndex > 0:
			host.report.Flags = model.ReportHintSpans
		case caller.revisionIndex > 0:
			host.report.Visits = []model.Visit{{Flags: model.VisitRemoteParent, ParentSpanID: call.SpanID}}
		default:
			host.report.Visits = []model.Visit{{CallID: call.ID, Caller: caller.key}}
		}
	}
	for index := range hosts {
		host := &hosts[index]
		var encoder block.Encoder
		for _, span := range host.spans {
			encoder.AddSpan(otlptest.NewSource(host.name), otlptest.Marshal(span))
		}
		host.blocks, host.report.SummaryID, host.report.SeenSpanCount = encoder.AppendBlock(nil), 1, uint32(len(host.spans))
		host.report.Terms, host.spans = model.AppendTerm(nil, model.TermService, host.name), nil
	}
	return hosts
}

// BenchmarkRevisions measures the evidence of all revisions of one trace, in the order of the collector's calls.
func BenchmarkRevisions(b *testing.B) {
	for _, stockCount := range []int{0, 4} {
		b.Run(fmt.Sprintf("stock_hosts=%d", stockCount), func(b *testing.B) {
			random, requests := rand.New(rand.NewPCG(1, 2)), make([][]benchmarkHost, 1024)
			for index := range requests {
				requests[index] = newBenchmarkRequest(random, stockCount)
			}
			f := newFixture()
			var stored manifest.Manifest
			var header model.TraceHeader
			b.ReportAllocs()
			for iteration := 0; b.Loop(); iteration++ {
				var structure *Structure
				var missing []manifest.Missing
				for revisionIndex := 0; revisionIndex == 0 || len(missing) > 0; revisionIndex++ {
					if revisionIndex > lateRevisionCount {
						b.Fatalf("request %d has gaps after its last report: %v", iteration, missing)
					}
					if f.Reset(); revisionIndex > 0 {
						f.Restore(&stored, &header, structure)
					}
					f.addBenchmarkReports(requests[iteration%len(requests)], revisionIndex)
					missing = f.ListMissing(f.scanner.FindGaps(f.Trace))
					f.scanner.PrepareToStore(f.Trace)
					f.GetFacts(&stored.Facts)
					f.Describe(&stored, &header)
					structure = f.SaveStructure()
				}
			}
		})
	}
}

func (f *fixture) addBenchmarkReports(hosts []benchmarkHost, revisionIndex int) {
	for index := range hosts {
		if host := &hosts[index]; host.revisionIndex == revisionIndex {
			partIndex := f.AddPart(host.key, host.name)
			f.AddReport(partIndex, 1, &host.report, reportTime)
			f.AddChunk(partIndex, host.blocks, 0)
			f.Parts[partIndex].AccountForSpans(true)
		}
	}
}
