package workload

import (
	"encoding/binary"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// CallKind says how a call ends.
type CallKind uint8

// Only a synchronous call has a response.
const (
	CallSynchronous CallKind = iota
	CallAsync
	CallTimedOut
)

// NoParent is the Parent of the root visit.
const NoParent = -1

// ExternalHost is the CalleeHost of a call to an untraced server.
const ExternalHost = -1

// CallHeader describes a call to both of its ends.
type CallHeader struct {
	Index      int32 // In Request.Calls.
	Kind       CallKind
	IsProxied  bool
	IsRecorded bool // If false, only traceparent passes.
	HasSpan    bool // The caller writes a client or producer span at the call's end.
}

// Call is a call as its caller sees it.
type Call struct {
	Start, End time.Duration
	CallHeader
	Caller     int32 // Index of the calling visit.
	CalleeHost int32 // The host that responds, and not that of a redelivery.
}

// Visit is one execution on one host. It holds all that EncodeSpan needs, so it may outlive its Request.
type Visit struct {
	TraceID    model.TraceID
	Start, End time.Duration
	spanBytes  *countDistribution
	Index      int32 // In Request.Visits.
	Parent     int32 // Lower than Index.
	Host       int32
	SpanCount  int32      // Without the spans of its calls.
	Inbound    CallHeader // Zero for the root. A redelivery shares it with the first delivery.
}

// Source is one trigger of a request.
type Source struct {
	Host int
	Time time.Duration
	// Visit is the index of the visit whose process submits the trigger.
	Visit int
}

// Request is a tree of visits. Sources are on distinct hosts, and there are none if the request is untriggered.
type Request struct {
	Arrival
	TraceID model.TraceID
	Visits  []Visit
	Calls   []Call
	Sources []Source
}

// GetTraceID returns the trace ID of the request.
func (arrival Arrival) GetTraceID() model.TraceID {
	r := deriveRandom(arrival.getSeed(), 0)
	return r.drawTraceID()
}

func (arrival Arrival) getSeed() uint64 {
	return uint64(deriveRandom(arrival.Stream.seed, uint64(arrival.Index)))
}

func (r *random) drawTraceID() (id model.TraceID) {
	binary.LittleEndian.PutUint64(id[:8], r.drawBits())
	binary.LittleEndian.PutUint64(id[8:], r.drawBits())
	return id
}

// The low half of a span's position is its index from the end of its visit, or one of these values for a call.
const (
	callSpanSlot = 1<<31 - 1
	callIDSlot   = 1<<31 - 2
)

// computeSpanID is invertible, so FindSpan needs no table. ownerIndex is the index of a visit or a call.
func computeSpanID(id *model.TraceID, ownerIndex, slot int32) uint64 {
	return mixBits(binary.LittleEndian.Uint64(id[:]) ^ (uint64(ownerIndex)<<32 | uint64(slot)))
}

// FindSpan returns the visit that writes the span with spanID, and either the span's call or its index in the visit.
// The visit is nil if the request has no such span.
func (request *Request) FindSpan(spanID [8]byte) (visit *Visit, call *Call, spanIndex int32) {
	position := unmixBits(binary.BigEndian.Uint64(spanID[:])) ^ binary.LittleEndian.Uint64(request.TraceID[:])
	switch ownerIndex, slot := position>>32, uint32(position); {
	case slot == callSpanSlot && ownerIndex < uint64(len(request.Calls)) && request.Calls[ownerIndex].HasSpan:
		call = &request.Calls[ownerIndex]
		return &request.Visits[call.Caller], call, 0
	case ownerIndex < uint64(len(request.Visits)) && slot < uint32(request.Visits[ownerIndex].SpanCount):
		visit = &request.Visits[ownerIndex]
		return visit, nil, visit.SpanCount - 1 - int32(slot)
	default:
		return nil, nil, 0
	}
}

// FindLatestSpanTime returns the time of the last span that visit writes up to limit, those of its calls included.
func (request *Request) FindLatestSpanTime(visit *Visit, limit time.Duration) (latest time.Duration, found bool) {
	if visit.End <= limit {
		return visit.End, true
	}
	latest = visit.Start
	for spanIndex := int32(0); visit.GetSpanTime(spanIndex) <= limit; spanIndex++ {
		latest, found = visit.GetSpanTime(spanIndex), true
	}
	for index := range request.Calls {
		if call := &request.Calls[index]; call.Caller == visit.Index && call.HasSpan && call.End <= limit {
			latest, found = max(latest, call.End), true
		}
	}
	return latest, found
}

// EstimateSpanBytes extrapolates the size of the request from the first span of each visit.
func (request *Request) EstimateSpanBytes() (spanBytes int) {
	for _, visit := range request.Visits {
		spanCount := int(visit.SpanCount)
		if visit.Inbound.HasSpan {
			spanCount++
		}
		spanBytes += spanCount * visit.GetSpanBytes(0)
	}
	return spanBytes
}

// IsRedelivery reports whether another visit is the first delivery of the inbound call.
func (visit *Visit) IsRedelivery() bool { return visit.Index > visit.Inbound.Index+1 }

// GetID returns the ID of the visit's last span.
func (visit *Visit) GetID() uint64 { return computeSpanID(&visit.TraceID, visit.Index, 0) }

// GetID returns the ID of the call in the trace with traceID.
func (call CallHeader) GetID(traceID *model.TraceID) uint64 {
	return computeSpanID(traceID, call.Index, callIDSlot)
}

// GetSpanID returns the span ID in the call's traceparent. caller is the index of the calling visit.
func (call CallHeader) GetSpanID(traceID *model.TraceID, caller int32) uint64 {
	if call.HasSpan {
		return computeSpanID(traceID, call.Index, callSpanSlot)
	}
	return computeSpanID(traceID, caller, 0)
}

// GetSpanTime returns the time at which the span with a zero-based index ends and is written.
func (visit *Visit) GetSpanTime(spanIndex int32) time.Duration {
	return visit.Start + time.Duration(float64(spanIndex+1)/float64(visit.SpanCount)*float64(visit.End-visit.Start))
}

// Background draws the background requests of one host.
type Background struct {
	workload *Workload
	host     int32
	random   random
}

// NewBackground returns the background requests of a host.
func (w *Workload) NewBackground(host int) Background {
	return Background{workload: w, host: int32(host), random: deriveRandom(^w.seed, uint64(host))}
}

// GetBackgroundRate returns the span bytes per second that background traffic tops a host up to.
func (w *Workload) GetBackgroundRate(host int) float64 {
	wrapS := w.Scenario.Background.WrapS
	if host < w.Scenario.Fleet.HotHosts {
		wrapS = w.Scenario.Background.HotWrapS
	}
	if wrapS == 0 {
		return 0
	}
	return float64(w.Scenario.Fleet.GetBufferBytes(host)) / wrapS
}

// DrawVisit returns the only visit of the next background request. It starts in the first half of the time from start
// to end and ends in the second, so that its timestamps are as incompressible as real ones.
func (background *Background) DrawVisit(start, end time.Duration) Visit {
	return Visit{
		TraceID: background.random.drawTraceID(), Parent: NoParent, Host: background.host,
		Start:     interpolateTime(start, end, background.random.drawFraction()/2),
		End:       interpolateTime(start, end, (1+background.random.drawFraction())/2),
		SpanCount: int32(background.random.drawCount(background.workload.backgroundSpanCounts)),
		spanBytes: background.workload.backgroundSpanBytes,
	}
}
