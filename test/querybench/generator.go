package main

import (
	"slices"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const badService = 3

// errorStatus is appended to an encoded span.
var errorStatus = otlptest.Marshal(&tracepb.Span{Status: &tracepb.Status{Code: tracepb.Status_STATUS_CODE_ERROR}})

// generator builds the stored form of requests.
type generator struct {
	load     *workload.Workload
	epoch    time.Time
	requests *workload.Builder
	encoder  *workload.SpanEncoder
	sources  []*otlp.Source // By host.
	isBad    []bool         // By host.
	blocks   block.Encoder
	// spans has the spans of all pages since its last Reset.
	spans otlp.Builder
}

func newGenerator(load *workload.Workload, epoch time.Time) *generator {
	g := &generator{load: load, epoch: epoch, requests: load.NewBuilder(), encoder: load.NewSpanEncoder(epoch)}
	badServiceHostCount := 0
	for index, host := range load.Hosts {
		version := "1.4.0"
		if host.Service == badService {
			badServiceHostCount++
			version = []string{"1.4.0", "1.5.0"}[badServiceHostCount%2]
		}
		g.isBad = append(g.isBad, version != "1.4.0")
		g.sources = append(g.sources, otlptest.NewSource(
			load.GetServiceName(index), otlptest.NewAttribute("service.version", version), otlptest.NewAttribute("host.name", load.HostNames[index])))
	}
	return g
}

// listFailures says for each visit whether it fails.
func (g *generator) listFailures(request *workload.Request) []bool {
	hasFailed := make([]bool, len(request.Visits))
	for index, visit := range slices.Backward(request.Visits) {
		hasFailed[index] = hasFailed[index] || g.isBad[visit.Host]
		if hasFailed[index] && visit.Parent != workload.NoParent {
			hasFailed[visit.Parent] = true
		}
	}
	return hasFailed
}

func (g *generator) buildPage(arrival workload.Arrival) (page segment.Page) {
	request := g.requests.BuildRequest(arrival)
	acceptedAt := g.epoch.Add(request.Visits[0].End).UnixMicro()
	trigger := model.Trigger{Name: "slow", Host: g.load.HostNames[request.Visits[0].Host], AcceptedAtUnixMicro: acceptedAt}
	description := manifest.Manifest{
		Status: model.StatusComplete, StoredAtUnixMicro: acceptedAt, WatchedUntilUnixMicro: acceptedAt, Evidence: manifest.EvidenceExact, Triggers: []model.Trigger{trigger},
	}
	header := &page.Header
	*header = model.TraceHeader{
		TraceID: request.TraceID, Revision: 1, Status: model.StatusComplete, AcceptedAtUnixMicro: acceptedAt,
		Terms: model.AppendTerm(nil, model.TermTrigger, trigger.Name),
	}
	for index, hasFailed := range g.listFailures(request) {
		visit := &request.Visits[index]
		for spanIndex := range visit.SpanCount {
			span, _ := g.encoder.EncodeSpan(visit, spanIndex)
			g.addSpan(header, visit, span, hasFailed)
		}
		for callIndex := range request.Calls {
			if call := &request.Calls[callIndex]; call.Caller == visit.Index && call.HasSpan {
				span, _ := g.encoder.EncodeCallSpan(visit, call)
				g.addSpan(header, visit, span, false)
			}
		}
		name := g.load.HostNames[visit.Host]
		hostIndex := slices.IndexFunc(description.Hosts, func(host manifest.Host) bool { return host.Name == name })
		if hostIndex < 0 {
			hostIndex = len(description.Hosts)
			description.Hosts = append(description.Hosts, manifest.Host{Name: name, PinnedAtUnixMicro: acceptedAt})
		}
		page.Data = append(page.Data, model.HostData{HostIndex: uint32(hostIndex), Blocks: g.blocks.AppendBlock(nil)})
	}
	header.HostCount = uint32(len(description.Hosts))
	page.Manifest = description.Append(nil)
	return page
}

func (g *generator) addSpan(header *model.TraceHeader, visit *workload.Visit, span []byte, hasFailed bool) {
	var fields otlp.SpanFields
	_ = otlp.ScanSpan(span, &fields)
	addTerm := func(kind model.TermKind, value string) {
		if !header.Terms.Contains(kind, []byte(value)) {
			header.Terms = model.AppendTerm(header.Terms, kind, value)
		}
	}
	service := g.load.GetServiceName(int(visit.Host))
	if fields.IsEntry() {
		addTerm(model.TermService, service)
		addTerm(model.TermOperation, service+model.TermSeparator+string(fields.Name))
	}
	if fields.IsRoot() {
		addTerm(model.TermRoot, service+model.TermSeparator+string(fields.Name))
	}
	if fields.IsEntry() && hasFailed {
		addTerm(model.TermError, "")
		span = append(span, errorStatus...)
	}
	interval := otlp.Interval{StartUnixNano: header.StartUnixNano, EndUnixNano: header.EndUnixNano}.Union(fields.GetInterval())
	header.StartUnixNano = interval.StartUnixNano
	header.EndUnixNano = interval.EndUnixNano
	header.SpanCount++
	g.blocks.AddSpan(g.sources[visit.Host], span)
	g.spans.Add(g.sources[visit.Host], span)
}
