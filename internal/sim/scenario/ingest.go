package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Ingest is the way in which a service sends its spans.
type Ingest uint8

// The ingest modes, in the order of ingestNames.
const (
	IngestLibrary Ingest = iota
	IngestOTLP
	IngestPlugin
	IngestQueuePlugin
)

const (
	// shareTolerance admits rounded shares, such as three of 0.33.
	shareTolerance = 0.015
	// ingestStream separates these draws from the other draws of the seed.
	ingestStream = math.MaxUint64 - 1
)

var ingestNames = [...]string{"library", "otlp", "plugin", "queue_plugin"}

// String returns the name of the mode in a scenario file.
func (ingest Ingest) String() string { return ingestNames[ingest] }

// IsCounted reports whether the mode records visits and calls, and sends and reads breadcrumbs.
func (ingest Ingest) IsCounted() bool { return ingest != IngestOTLP }

// UsesQueue reports whether the mode writes to the shared-memory queue. The other modes export over OTLP.
func (ingest Ingest) UsesQueue() bool { return ingest == IngestLibrary || ingest == IngestQueuePlugin }

// IngestShares has the share of the services of each Ingest. The sum is 1.
type IngestShares [len(ingestNames)]float64

func readIngestShares(m *mapping) (shares IngestShares) {
	const key = "ingest"
	if _, isMap := m.unread[key].(map[string]any); !isMap {
		shares[slices.Index(ingestNames[:], m.readChoice(key, ingestNames[:]...))] = 1
		return shares
	}
	total := readChild(m, key, func(child *mapping) (total float64) {
		for ingest, name := range ingestNames {
			shares[ingest] = child.readNumber(name, 0, 0, 1)
			total += shares[ingest]
		}
		return total
	})
	if math.Abs(total-1) > shareTolerance {
		m.reportf(key, "the sum of the shares is %.3g, expected 1", total)
	}
	for ingest := range shares {
		shares[ingest] /= total
	}
	return shares
}

// GetServiceIngests returns the mode of each service index.
func (s *Scenario) GetServiceIngests() []Ingest {
	ingests := make([]Ingest, s.Fleet.Services)
	order := rand.New(rand.NewPCG(uint64(s.Seed), ingestStream)).Perm(len(ingests))
	start, cumulativeShare := 0, 0.0
	for ingest, share := range s.Ingest {
		cumulativeShare += share
		end := int(math.Round(cumulativeShare * float64(len(ingests))))
		for _, service := range order[start:end] {
			ingests[service] = Ingest(ingest)
		}
		start = end
	}
	return ingests
}
