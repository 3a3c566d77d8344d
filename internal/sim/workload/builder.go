package workload

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const noRetry = -1

// hostDraw is the host of one base visit, and the host of its retry or noRetry.
type hostDraw struct{ host, retryHost int32 }

// Builder builds requests without allocation. It is not safe for concurrent use.
//
// It draws the hosts before the tree. That gives the distribution of FORMAT.md, because the sequence of hosts does not
// depend on the tree, and it lets ComputeShare reject a request that visits none of its hosts at two draws per visit.
type Builder struct {
	workload *Workload
	request  Request
	class    *class
	random   random

	draws []hostDraw
	// redeliveryGap counts the calls before the next one that is redelivered if it is proxied.
	redeliveryGap int
	isSourceHot   bool     // draws[0] belongs to the first source.
	generation    uint64   // Counts requests.
	usedIn        []uint64 // By host: the latest generation that used it.
	depths        []int    // By base visit.
	hasChildren   []bool   // By base visit.
	candidates    []int
}

// NewBuilder returns a builder of the workload's requests.
func (w *Workload) NewBuilder() *Builder {
	return &Builder{workload: w, usedIn: make([]uint64, w.Scenario.Fleet.Hosts)}
}

// BuildRequest returns the request of an arrival. The result is valid until the builder's next call.
func (b *Builder) BuildRequest(arrival Arrival) *Request {
	b.drawHosts(arrival)
	return b.finishRequest(arrival)
}

func (b *Builder) drawHosts(arrival Arrival) {
	fleet, phase := &b.workload.Scenario.Fleet, arrival.Stream.Phase
	b.request.Arrival, b.random = arrival, random(arrival.getSeed())
	b.class = &b.workload.classes[arrival.Stream.classTable.selectIndex(b.random.drawBits())]
	b.isSourceHot = phase != nil && b.random.drawBernoulli(phase.HotShare)
	b.generation++
	b.draws = b.draws[:0]
	for index := range min(b.random.drawCount(b.class.hostCounts), b.workload.countHosts(arrival.Start)) {
		var host int
		if index == 0 && b.isSourceHot {
			host = b.replaceUnavailableHost(b.random.drawIndex(fleet.HotHosts))
		} else {
			host = b.drawUnusedHost()
		}
		b.usedIn[host] = b.generation
		retryHost := noRetry
		if b.random.drawBernoulli(b.class.RetryProbability) {
			retryHost = b.drawReplica(host, arrival.Start)
		}
		b.draws = append(b.draws, hostDraw{int32(host), int32(retryHost)})
	}
	b.redeliveryGap = b.random.drawGeometric(b.class.RedeliveryProbability)
}

func (b *Builder) finishRequest(arrival Arrival) *Request {
	request := &b.request
	request.TraceID = arrival.GetTraceID()
	request.Visits, request.Calls, request.Sources = request.Visits[:0], request.Calls[:0], request.Sources[:0]
	b.buildTree()
	phase := arrival.Stream.Phase
	if phase != nil {
		b.chooseSources(phase)
	}
	b.assignHosts()
	b.drawCalls()
	b.drawExternalCalls()
	for index := range request.Sources {
		source := &request.Sources[index]
		visit := &request.Visits[source.Visit]
		source.Host, source.Time = int(visit.Host), visit.End+b.random.drawDuration(&phase.DelayMS)
	}
	if !arrival.IsTriggered() {
		request.Sources = request.Sources[:0]
	}
	return request
}

func (b *Builder) addVisit(parent, host int32) *Visit {
	b.request.Visits = append(b.request.Visits, Visit{})
	index := len(b.request.Visits) - 1
	visit := &b.request.Visits[index]
	visit.TraceID, visit.Index, visit.Parent, visit.Host = b.request.TraceID, int32(index), parent, host
	visit.SpanCount, visit.spanBytes = int32(b.random.drawCount(b.class.spanCounts)), b.class.spanBytes
	return visit
}

// addBaseVisit also lists the visit as a candidate parent if its depth is below maxDepth.
func (b *Builder) addBaseVisit(parent, maxDepth int) {
	depth := 0
	if parent != NoParent {
		depth, b.hasChildren[parent] = b.depths[parent]+1, true
	}
	if depth < maxDepth {
		b.candidates = append(b.candidates, len(b.depths))
	}
	b.depths, b.hasChildren = append(b.depths, depth), append(b.hasChildren, false)
	b.addVisit(int32(parent), 0)
}

func (b *Builder) buildTree() {
	visitCount := len(b.draws)
	maxDepth := min(b.random.drawCount(b.class.depths), visitCount-1)
	b.depths, b.hasChildren, b.candidates = b.depths[:0], b.hasChildren[:0], b.candidates[:0]
	for parent := NoParent; parent < maxDepth; parent++ {
		b.addBaseVisit(parent, maxDepth)
	}
	for len(b.depths) < visitCount {
		parent := b.candidates[b.random.drawIndex(len(b.candidates))]
		for range min(b.random.drawCount(b.class.fanOuts), visitCount-len(b.depths)) {
			b.addBaseVisit(parent, maxDepth)
		}
	}
}

func (b *Builder) chooseSources(phase *scenario.Phase) {
	visitCount, first := len(b.draws), 0
	if phase.Source != scenario.SourceRoot {
		first = b.random.drawIndex(visitCount)
		for phase.Source == scenario.SourceLeaf && b.hasChildren[first] {
			first = b.random.drawIndex(visitCount)
		}
	}
	b.candidates = b.candidates[:0]
	for visit := range visitCount {
		b.candidates = append(b.candidates, visit)
	}
	for index := range min(b.random.drawCount(b.request.Stream.sourceCounts), visitCount) {
		chosen := first
		if index > 0 {
			chosen = index + b.random.drawIndex(visitCount-index)
		}
		b.request.Sources = append(b.request.Sources, Source{Visit: b.candidates[chosen]})
		b.candidates[chosen] = b.candidates[index]
	}
}

// assignHosts gives the drawn hosts to the base visits, then adds revisits and retries.
func (b *Builder) assignHosts() {
	if b.isSourceHot {
		hot := b.draws[0]
		b.draws = slices.Insert(slices.Delete(b.draws, 0, 1), b.request.Sources[0].Visit, hot)
	}
	visitCount := len(b.draws)
	for index, draw := range b.draws {
		b.request.Visits[index].Host = draw.host
		if visitCount > 1 && b.random.drawBernoulli(b.class.RevisitProbability) {
			b.addVisit(int32(index), b.draws[(index+1+b.random.drawIndex(visitCount-1))%visitCount].host)
		}
		if index > 0 && draw.retryHost != noRetry {
			b.addVisit(b.request.Visits[index].Parent, draw.retryHost)
		}
	}
}

// drawCalls draws the call and the times of each visit, and adds redeliveries.
func (b *Builder) drawCalls() {
	root := &b.request.Visits[0]
	root.Start, root.End = b.request.Start, b.request.Start+b.random.drawDuration(&b.class.DurationMS)
	for index := range len(b.request.Visits) - 1 {
		call := b.drawCall(&b.request.Visits[index+1])
		if b.redeliveryGap--; b.redeliveryGap >= 0 {
			continue
		}
		b.redeliveryGap = b.random.drawGeometric(b.class.RedeliveryProbability)
		if call.IsProxied {
			original := b.request.Visits[index+1]
			added := b.addVisit(original.Parent, int32(b.drawReplica(int(original.Host), b.request.Start)))
			added.Start, added.End, added.Inbound = original.Start, original.End, original.Inbound
			b.rerouteVisit(added)
		}
	}
}

// addCall returns a synchronous call with no end time. It is valid until the next addCall.
func (b *Builder) addCall(caller *Visit, calleeHost int32) *Call {
	index := int32(len(b.request.Calls))
	b.request.Calls = append(b.request.Calls, Call{
		CallHeader: CallHeader{Index: index, IsRecorded: true, HasSpan: b.workload.Scenario.ClientSpans}, Caller: caller.Index, CalleeHost: calleeHost,
	})
	return &b.request.Calls[index]
}

func (b *Builder) drawCall(visit *Visit) *Call {
	class, parent := b.class, &b.request.Visits[visit.Parent]
	call := b.addCall(parent, visit.Host)
	if draw := b.random.drawFraction(); draw < class.AsyncProbability {
		call.Kind = CallAsync
	} else if draw < class.AsyncProbability+class.TimeoutProbability {
		call.Kind = CallTimedOut
	}
	call.IsProxied = b.random.drawBernoulli(class.ProxyProbability)
	if b.random.drawBernoulli(class.UnrecordedProbability) {
		call.IsRecorded, call.HasSpan = false, false
	}
	b.drawCallTimes(call, parent)
	if visit.Inbound, visit.Start, visit.End = call.CallHeader, call.Start, call.End; call.Kind != CallSynchronous {
		visit.Start += b.random.drawDuration(&class.QueueMS)
		visit.End = max(visit.Start, parent.End) + b.random.drawDuration(&class.OverrunMS)
	}
	b.rerouteVisit(visit)
	call.CalleeHost = visit.Host
	return call
}

func (b *Builder) drawCallTimes(call *Call, caller *Visit) {
	call.Start = interpolateTime(caller.Start, caller.End, b.random.drawFraction()/2)
	switch call.Kind {
	case CallSynchronous:
		call.End = interpolateTime(call.Start, caller.End, (1+b.random.drawFraction())/2)
	case CallAsync:
		call.End = call.Start
	case CallTimedOut:
		call.End = caller.End
	}
}

func (b *Builder) drawExternalCalls() {
	for index := range b.request.Visits {
		if caller := &b.request.Visits[index]; b.random.drawBernoulli(b.class.ExternalProbability) {
			b.drawCallTimes(b.addCall(caller, ExternalHost), caller)
		}
	}
}

func interpolateTime(start, end time.Duration, fraction float64) time.Duration {
	return start + time.Duration(fraction*float64(end-start))
}
