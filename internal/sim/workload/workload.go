// Package workload derives every request and span of a scenario from its seed. It reads no clock and does no I/O.
//
// A request is a pure function of its Arrival, and a span is a pure function of its Visit and index. So generators on
// different machines agree without messages, and the checker rebuilds the expected spans without a record of them.
// Draws use floating point: all machines of one run need the same binary and processor architecture.
package workload

import (
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// Workload holds the tables that are derived from a scenario. It is immutable and safe for concurrent use.
type Workload struct {
	Scenario  *scenario.Scenario
	HostNames []string
	Hosts     []Host
	// Streams has one element for each trigger phase, in order, then one for each class.
	Streams []*Stream
	// TriggeredCount is the number of requests in all phases, with their untriggered shares.
	TriggeredCount int

	seed                                      uint64
	hostWeights                               []float64
	departureTimes, returnTimes               []time.Duration // Ascending: a host becomes unavailable, or available again.
	hostTable                                 aliasTable
	services                                  []serviceText
	classes                                   []class
	backgroundSpanCounts, backgroundSpanBytes *countDistribution
}

type class struct {
	*scenario.Class
	hostCounts, depths, fanOuts, spanCounts, spanBytes *countDistribution
}

// Stream is one Poisson process of requests.
type Stream struct {
	Phase    *scenario.Phase // Nil for the untriggered requests of a class.
	RatePerS float64

	seed                uint64
	startS, endS, rampS float64
	classTable          aliasTable
	firstIndex          int
	sourceCounts        *countDistribution
}

// New builds the workload of a scenario.
func New(s *scenario.Scenario) *Workload {
	w := &Workload{
		Scenario: s, HostNames: s.GetHostNames(), seed: mixBits(uint64(s.Seed)),
		backgroundSpanCounts: newCountDistribution(s.Background.SpansPerVisit), backgroundSpanBytes: newCountDistribution(s.Background.SpanBytes),
	}
	w.defineHosts()
	for service := range s.Fleet.Services {
		w.services = append(w.services, newServiceText(service))
	}
	for index := range s.Triggers {
		phase := &s.Triggers[index]
		stream := &Stream{
			Phase: phase, RatePerS: phase.RatePerS, sourceCounts: newCountDistribution(phase.SourceCount),
			startS: phase.StartS, endS: phase.EndS, rampS: phase.RampS, firstIndex: w.TriggeredCount,
		}
		w.addStream(stream, phase.ClassWeights)
		for cursor := stream.NewCursor(); cursor.IsValid(); cursor.Advance() {
			w.TriggeredCount++
		}
	}
	for index := range s.Classes {
		settings := &s.Classes[index]
		w.classes = append(w.classes, class{
			Class: settings, hostCounts: newCountDistribution(settings.Hosts), depths: newCountDistribution(settings.Depth),
			fanOuts: newCountDistribution(settings.FanOut), spanCounts: newCountDistribution(settings.SpansPerVisit),
			spanBytes: newCountDistribution(settings.SpanBytes),
		})
		weights := make([]float64, len(s.Classes))
		weights[index] = 1
		w.addStream(&Stream{RatePerS: settings.RatePerS, startS: -s.WarmupS, endS: s.DurationS + s.DrainS}, weights)
	}
	return w
}

func (w *Workload) addStream(stream *Stream, classWeights []float64) {
	stream.seed = uint64(deriveRandom(w.seed, uint64(len(w.Streams))))
	stream.classTable = newAliasTable(classWeights)
	w.Streams = append(w.Streams, stream)
}

// GetPhaseStreams returns the streams of triggered requests.
func (w *Workload) GetPhaseStreams() []*Stream { return w.Streams[:len(w.Scenario.Triggers)] }

// GetServiceName returns the service.name of a host.
func (w *Workload) GetServiceName(host int) string {
	return w.getServiceText(int32(host)).name
}

// Arrival identifies a request.
type Arrival struct {
	Stream *Stream
	// Index is unique in the stream. Triggered requests of all phases are numbered from 0 to TriggeredCount - 1.
	Index int
	Start time.Duration
}

// IsTriggered reports whether the request has sources. The draw is independent of all others, so the untriggered share of
// a phase changes no span.
func (arrival Arrival) IsTriggered() bool {
	phase := arrival.Stream.Phase
	if phase == nil || phase.UntriggeredShare == 0 {
		return phase != nil
	}
	r := deriveRandom(arrival.getSeed(), 1)
	return !r.drawBernoulli(phase.UntriggeredShare)
}

// Cursor iterates over the arrivals of a stream in time order. After the last one, Start is Never.
type Cursor struct {
	Arrival
	random random
	// fullRateS is the time of the arrival since the stream's start if there were no ramp.
	fullRateS float64
}

// NewCursor returns a cursor at the first arrival.
func (stream *Stream) NewCursor() *Cursor {
	cursor := &Cursor{Arrival: Arrival{Stream: stream, Index: stream.firstIndex - 1}, random: random(stream.seed)}
	cursor.Advance()
	return cursor
}

// IsValid reports whether the cursor is at an arrival.
func (cursor *Cursor) IsValid() bool { return cursor.Start != Never }

// Advance moves to the next arrival.
func (cursor *Cursor) Advance() {
	stream := cursor.Stream
	cursor.Index++
	cursor.fullRateS -= math.Log(1-cursor.random.drawFraction()) / stream.RatePerS
	// This inverts the integral of the rate, which is quadratic during the ramp and linear after it.
	elapsedS := cursor.fullRateS + stream.rampS/2
	if elapsedS < stream.rampS {
		elapsedS = math.Sqrt(2 * cursor.fullRateS * stream.rampS)
	}
	cursor.Start = Never
	if startS := stream.startS + elapsedS; startS < stream.endS {
		cursor.Start = scenario.ToDuration(startS)
	}
}

// Machine is one of the Count machines that run agents.
type Machine struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// HasHost reports whether the host runs on this machine.
func (machine Machine) HasHost(host int) bool { return host%machine.Count == machine.Index }

// ListHosts returns the machine's host indexes in ascending order.
func (machine Machine) ListHosts(hostCount int) []int {
	var hosts []int
	for host := machine.Index; host < hostCount; host += machine.Count {
		hosts = append(hosts, host)
	}
	return hosts
}
