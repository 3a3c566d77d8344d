// Package scenario parses and validates the files that scenarios/FORMAT.md specifies. Every field of a loaded Scenario
// is in range and has its default applied.
package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Values of Scenario.Payload.
const (
	PayloadRandom     = "random"
	PayloadAttributes = "attributes"
)

// Values of Phase.Source.
const (
	SourceRoot = "root"
	SourceLeaf = "leaf"
	SourceAny  = "any"
)

// Scenario describes traffic, triggers and faults. Times are relative to the end of the warmup.
type Scenario struct {
	Seed          int64
	WarmupS       float64
	DurationS     float64
	DrainS        float64
	Payload       string
	Ingest        IngestShares
	ExportDelayMS float64
	ClientSpans   bool
	Fleet         Fleet
	Background    Background
	Classes       []Class
	Triggers      []Phase
	Faults        []Fault
}

// Fleet describes the hosts.
type Fleet struct {
	Hosts          int
	Services       int
	BufferBytes    int64
	HotBufferBytes int64
	Skew           float64
	HotHosts       int
}

// Background describes the single-visit requests that make each buffer wrap.
type Background struct {
	WrapS         float64
	HotWrapS      float64
	SpansPerVisit Distribution
	SpanBytes     Distribution
}

// Class describes the shape of a request.
type Class struct {
	Name                  string
	RatePerS              float64
	Hosts                 Distribution
	Depth                 Distribution
	FanOut                Distribution
	SpansPerVisit         Distribution
	SpanBytes             Distribution
	DurationMS            Distribution
	RevisitProbability    float64
	RetryProbability      float64
	AsyncProbability      float64
	TimeoutProbability    float64
	ProxyProbability      float64
	RedeliveryProbability float64
	UnrecordedProbability float64
	ExternalProbability   float64
	QueueMS               Distribution
	OverrunMS             Distribution
}

// Phase describes a stream of triggered requests.
type Phase struct {
	Name string
	// ClassWeights has one relative weight for each element of Scenario.Classes.
	ClassWeights []float64
	StartS       float64
	EndS         float64
	RatePerS     float64
	RampS        float64
	Source       string
	SourceCount  Distribution
	DelayMS      Distribution
	HotShare     float64
	// UntriggeredShare is the share of the phase's requests that run and submit no trigger.
	UntriggeredShare float64
}

// GetTriggerRate returns the triggered requests per second after the ramp.
func (p *Phase) GetTriggerRate() float64 { return p.RatePerS * (1 - p.UntriggeredShare) }

// DistributionKind selects the fields of a Distribution that are set.
type DistributionKind uint8

const (
	// Constant sets Low and High to the same value.
	Constant DistributionKind = iota
	// Uniform sets Low and High.
	Uniform
	// Lognormal sets Median, Sigma and High, which is the cap.
	Lognormal
)

// Distribution is a field that FORMAT.md marks as dist. No draw exceeds High.
type Distribution struct {
	Kind          DistributionKind
	Low, High     float64
	Median, Sigma float64
}

// GetHostNames returns the name of each host index. The names are a seeded shuffle, so a name reveals neither the
// service of a host nor whether it is hot.
func (s *Scenario) GetHostNames() []string {
	names := make([]string, s.Fleet.Hosts)
	for index, number := range rand.New(rand.NewPCG(uint64(s.Seed), 0)).Perm(len(names)) {
		names[index] = fmt.Sprintf("host-%d", number)
	}
	return names
}

// GetTriggerNames returns the distinct trigger names in the order of their first phases.
func (s *Scenario) GetTriggerNames() []string {
	var names []string
	for _, phase := range s.Triggers {
		if !slices.Contains(names, phase.Name) {
			names = append(names, phase.Name)
		}
	}
	return names
}

// GetEndTime returns the end of the drain.
func (s *Scenario) GetEndTime() time.Duration { return ToDuration(s.DurationS + s.DrainS) }

// GetService returns the index of the service that hostIndex runs.
func (f *Fleet) GetService(hostIndex int) int { return hostIndex * f.Services / f.Hosts }

// GetBufferBytes returns the size of a host's buffer.
func (f *Fleet) GetBufferBytes(hostIndex int) int64 {
	if hostIndex < f.HotHosts {
		return f.HotBufferBytes
	}
	return f.BufferBytes
}

// GetFirstHost returns the lowest host index of a service. For service f.Services it returns f.Hosts.
func (f *Fleet) GetFirstHost(service int) int { return (service*f.Hosts + f.Services - 1) / f.Services }

// CountHosts returns the number of hosts of a service.
func (f *Fleet) CountHosts(service int) int {
	return f.GetFirstHost(service+1) - f.GetFirstHost(service)
}

// ToDuration converts seconds to a duration.
func ToDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
