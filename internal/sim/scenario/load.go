package scenario

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/yamlfile"
)

// Limits that FORMAT.md leaves open. They keep every time and count far from integer overflow.
const (
	maxSeconds      = 7 * 24 * 3600
	maxMilliseconds = 3600 * 1000
	maxHosts        = 1 << 20
	maxCount        = 1 << 30
	maxRate         = 1e9
	maxBufferBytes  = 1 << 50
	maxExponent     = 50
)

// Load reads a scenario file and applies overrides as Parse does.
func Load(path string, overrides []string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	loaded, err := Parse(content, overrides)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return loaded, nil
}

// Parse parses and validates a scenario. Each override has the form "triggers.1.rate_per_s=118000", with a YAML value.
// Overrides apply before defaults, so a field whose default is another field follows the override.
func Parse(content []byte, overrides []string) (*Scenario, error) {
	var document any
	root, err := yamlfile.Parse(content)
	if err == nil && root != nil {
		err = root.Decode(&document)
	}
	if err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if document, err = applyOverride(document, override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	var problems []error
	parsed := readMapping("", document, &problems, readScenario)
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	}
	return &parsed, nil
}

func readScenario(m *mapping) Scenario {
	m.requireFields("duration_s")
	s := Scenario{
		Seed:          int64(m.readInteger("seed", 1, math.MinInt, math.MaxInt)),
		WarmupS:       m.readNumber("warmup_s", 20, 0, maxSeconds),
		DurationS:     m.readNumber("duration_s", maxSeconds, 0, maxSeconds), // If invalid, it must not make other times invalid.
		DrainS:        m.readNumber("drain_s", 20, 0, maxSeconds),
		Payload:       m.readChoice("payload", PayloadRandom, PayloadAttributes),
		Ingest:        readIngestShares(m),
		ExportDelayMS: m.readNumber("export_delay_ms", 200, 0, 5000),
		ClientSpans:   m.readBoolean("client_spans"),
		Fleet:         readChild(m, "fleet", readFleet),
		Background:    readChild(m, "background", readBackground),
		Classes:       readList(m, "classes", readClass),
	}
	for index, class := range s.Classes {
		if slices.ContainsFunc(s.Classes[:index], func(earlier Class) bool { return earlier.Name == class.Name }) {
			m.reportf(fmt.Sprintf("classes.%d.name", index), "%q is not unique", class.Name)
		}
	}
	s.Triggers = readList(m, "triggers", s.readPhase)
	s.Faults = readList(m, "faults", s.readFault)
	return s
}

func readFleet(m *mapping) Fleet {
	m.requireFields("hosts")
	hosts := m.readInteger("hosts", 1, 1, maxHosts)
	bufferBytes := m.readInteger("buffer_bytes", 1e9, 1, maxBufferBytes)
	return Fleet{
		Hosts:          hosts,
		Services:       m.readInteger("services", hosts, 1, hosts),
		BufferBytes:    int64(bufferBytes),
		HotBufferBytes: int64(m.readInteger("hot_buffer_bytes", bufferBytes, 1, maxBufferBytes)),
		Skew:           m.readNumber("skew", 0, 0, maxExponent),
		HotHosts:       m.readInteger("hot_hosts", 1, 0, hosts),
	}
}

func readBackground(m *mapping) Background {
	wrapS := m.readNumber("wrap_s", 20, 0, maxSeconds)
	return Background{
		WrapS:         wrapS,
		HotWrapS:      m.readNumber("hot_wrap_s", wrapS, 0, maxSeconds),
		SpansPerVisit: m.readDistribution("spans_per_visit", 12, maxCount),
		SpanBytes:     m.readDistribution("span_bytes", 426, maxCount),
	}
}

func readClass(m *mapping) Class {
	class := Class{
		Name:                  m.readName("name"),
		RatePerS:              m.readNumber("rate_per_s", 0, 0, maxRate),
		Hosts:                 m.readDistribution("hosts", 1, maxCount),
		Depth:                 m.readDistribution("depth", 4, maxCount),
		FanOut:                m.readDistribution("fan_out", 2, maxCount),
		SpansPerVisit:         m.readDistribution("spans_per_visit", 12, maxCount),
		SpanBytes:             m.readDistribution("span_bytes", 426, maxCount),
		DurationMS:            m.readDistribution("duration_ms", 100, maxMilliseconds),
		RevisitProbability:    m.readNumber("revisit_probability", 0, 0, 1),
		RetryProbability:      m.readNumber("retry_probability", 0, 0, 1),
		AsyncProbability:      m.readNumber("async_probability", 0, 0, 1),
		TimeoutProbability:    m.readNumber("timeout_probability", 0, 0, 1),
		ProxyProbability:      m.readNumber("proxy_probability", 0, 0, 1),
		RedeliveryProbability: m.readNumber("redelivery_probability", 0, 0, 1),
		UnrecordedProbability: m.readNumber("unrecorded_probability", 0, 0, 1),
		ExternalProbability:   m.readNumber("external_probability", 0, 0, 1),
		QueueMS:               m.readDistribution("queue_ms", 0, maxMilliseconds),
		OverrunMS:             m.readDistribution("overrun_ms", 100, maxMilliseconds),
	}
	if class.AsyncProbability+class.TimeoutProbability > 1 {
		m.reportf("timeout_probability", "%v exceeds 1 - async_probability (%v)", class.TimeoutProbability, class.AsyncProbability)
	}
	return class
}

func (s *Scenario) readPhase(m *mapping) Phase {
	m.requireFields("rate_per_s")
	startS := m.readNumber("start_s", 0, 0, s.DurationS)
	phase := Phase{
		Name:             m.readName("name"),
		ClassWeights:     readChild(m, "classes", s.readClassWeights),
		StartS:           startS,
		EndS:             m.readNumber("end_s", s.DurationS, startS, s.DurationS),
		RatePerS:         m.readNumber("rate_per_s", 0, 0, maxRate),
		RampS:            m.readNumber("ramp_s", 0, 0, maxSeconds),
		Source:           m.readChoice("source", SourceRoot, SourceLeaf, SourceAny),
		SourceCount:      m.readDistribution("source_count", 1, maxCount),
		DelayMS:          m.readDistribution("delay_ms", 0, maxMilliseconds),
		HotShare:         m.readNumber("hot_share", 0, 0, 1),
		UntriggeredShare: m.readNumber("untriggered_share", 0, 0, 1),
	}
	if !slices.ContainsFunc(phase.ClassWeights, func(weight float64) bool { return weight > 0 }) {
		var names []string
		for _, class := range s.Classes {
			names = append(names, class.Name)
		}
		m.reportf("classes", "expected at least one of the classes %q with a positive weight", names)
	}
	if phase.HotShare > 0 && s.Fleet.HotHosts == 0 {
		m.reportf("hot_share", "%v requires fleet.hot_hosts of at least 1", phase.HotShare)
	}
	return phase
}

func (s *Scenario) readClassWeights(m *mapping) []float64 {
	weights := make([]float64, len(s.Classes))
	for index, class := range s.Classes {
		weights[index] = m.readNumber(class.Name, 0, 0, maxRate)
	}
	return weights
}
