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

// Visit is one execution on one host. It holds all that EncodeSpan needs, so it may outlive its Request.
type Visit struct {
	TraceID    model.TraceID
	Start, End time.Duration
	CallTime   time.Duration // When the parent issues the call.
	spanBytes  *countDistribution
	Index      int32 // In Request.Visits.
	Parent     int32 // Lower than Index.
	Host       int32
	SpanCount  int32
	CallKind   CallKind
	Proxied    bool
}

// Source is one trigger of a request.
type Source struct {
	Host  int
	Time  time.Duration
	visit int
}

// Request is a tree of visits. Sources are on distinct hosts, and there are none if the request is untriggered.
type Request struct {
	Arrival
	TraceID model.TraceID
	Visits  []Visit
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

// computeSpanID is invertible, so FindSpan needs no table.
func computeSpanID(id *model.TraceID, visitIndex, indexFromEnd int32) uint64 {
	return mixBits(binary.LittleEndian.Uint64(id[:]) ^ (uint64(visitIndex)<<32 | uint64(indexFromEnd)))
}

// FindSpan returns the visit and the span index that have spanID. The visit is nil if the request has no such span.
func (request *Request) FindSpan(spanID [8]byte) (*Visit, int32) {
	position := unmixBits(binary.BigEndian.Uint64(spanID[:])) ^ binary.LittleEndian.Uint64(request.TraceID[:])
	if position>>32 >= uint64(len(request.Visits)) {
		return nil, 0
	}
	visit := &request.Visits[position>>32]
	if uint32(position) >= uint32(visit.SpanCount) {
		return nil, 0
	}
	return visit, visit.SpanCount - 1 - int32(position)
}

// EstimateSpanBytes extrapolates the size of the request from the first span of each visit.
func (request *Request) EstimateSpanBytes() (spanBytes int) {
	for _, visit := range request.Visits {
		spanBytes += int(visit.SpanCount) * visit.GetSpanBytes(0)
	}
	return spanBytes
}

// GetCallID returns the ID of the call that leads to the visit.
func (visit *Visit) GetCallID() uint64 { return computeSpanID(&visit.TraceID, visit.Index, 0) }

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
	return float64(w.Scenario.Fleet.BufferBytes) / wrapS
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
