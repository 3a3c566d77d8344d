package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// sampleSize is the count of candidates that a shard keeps at once. A longer timeout lists the next ones afterwards.
	sampleSize = 64 << 10
	// minSampleSize candidates of a shard are read whatever the timeout, so that an overloaded node still gives an estimate.
	minSampleSize = 32
)

// AggregateKind says what an aggregation counts.
type AggregateKind uint8

// The values of AggregateKind. Each has a function that returns its traceCounter.
const (
	aggregateMetric AggregateKind = iota
	aggregateSelected
	aggregateBaseline
	aggregateKeys
	aggregateValues
	aggregateCalls
	aggregateOverview
)

// AggregateRequest asks a shard for the cells of one aggregation.
type AggregateRequest struct {
	Filter
	Kind AggregateKind
	// Timeout is the time after which the shard estimates the result from the traces that it has read.
	Timeout time.Duration
	Step    time.Duration `json:",omitempty"` // For aggregateMetric and aggregateOverview.
	Field   traceql.Field `json:",omitzero"`  // For aggregateValues.
	// Operations and Values are the parts of the only keys that aggregateBaseline counts.
	Operations, Values [][]byte `json:",omitempty"`
	// SelectedAccepted has the first triggers of the traces in which aggregateBaseline leaves out the selected spans.
	SelectedAccepted spanindex.Range `json:",omitzero"`
	// CountsEveryTrace includes the traces in which the first query selects no span.
	CountsEveryTrace bool `json:",omitempty"`
}

// Aggregate is the result of an AggregateRequest.
type Aggregate struct {
	Cells []*Cell
	// IsOverflowed says that some keys were not counted.
	IsOverflowed  bool
	DeferredCount int // See Shard.CountDeferred.
	// ReadCount of about CandidateCount traces were read. They are equal unless IsSampled.
	ReadCount, CandidateCount int
	IsSampled, IsWeighted     bool // See client.Sample.
}

// traceCounter adds the spans of a trace to a table.
type traceCounter func(*scannedTrace) error

func newCounter(request *AggregateRequest, query *traceql.Query) (*table, traceCounter, error) {
	cells := newTable(dropRareCells)
	switch request.Kind {
	case aggregateMetric:
		cells.policy = failWhenFull
		return cells, newMetricCounter(cells, query.Metric, request.SpanFrom, request.Step), nil
	case aggregateSelected:
		return cells, newSelectedCounter(cells), nil
	case aggregateBaseline:
		cells.policy = failWhenFull
		return cells, newBaselineCounter(cells, slices.Concat(request.Operations, request.Values), request.SelectedAccepted), nil
	case aggregateKeys:
		return cells, newKeyCounter(cells), nil
	case aggregateValues:
		return cells, newValueCounter(cells, request.Field), nil
	case aggregateCalls:
		return cells, newCallCounter(cells), nil
	case aggregateOverview:
		cells.policy = failWhenFull
		return cells, newOverviewCounter(cells, request.Traces.From, request.Step), nil
	}
	return nil, nil, fmt.Errorf("the kind of aggregation is %d, expected at most %d", request.Kind, aggregateOverview)
}

// EverySpan is the query whose candidates are all traces.
const EverySpan = "{}"

// Aggregate returns the cells of one shard.
func (e *Engine) Aggregate(ctx context.Context, shard Shard, request AggregateRequest) (result Aggregate, err error) {
	deadline := time.Now().Add(request.Timeout)
	p, err := newPlan(&request.Filter)
	if err != nil {
		return result, err
	}
	cells, countTrace, err := newCounter(&request, p.Queries[0])
	if err != nil {
		return result, err
	}
	visitsAll := request.CountsEveryTrace || request.Kind == aggregateBaseline
	s := &scan{engine: e, shard: shard, plan: p, visitsAll: visitsAll, countBytes: cells.countBytes, memory: memoryAccount{limits: e.budget}}
	defer s.memory.release()
	s.visit = func(trace *scannedTrace) error {
		cells.weight = float64(trace.getWeight())
		result.IsWeighted = result.IsWeighted || cells.weight > 1
		defer cells.finishTrace()
		return countTrace(trace)
	}
	result.DeferredCount = shard.CountDeferred()
	selection := p.Selection
	if s.visitsAll {
		selection.Queries = append([]*traceql.Query{spanindex.EverySpan}, p.Queries[1:]...)
	}
	sampleRate := 0.0
	order := sampleOrder{shard: shard, selection: &selection, memory: memoryAccount{limits: e.budget}}
	defer order.memory.release()
	for sampleRate < 1 {
		sample, err := order.listNextSample(ctx)
		if err != nil {
			return result, err
		}
		s.shouldStop = func(spanindex.Candidate) bool {
			takenCount := result.ReadCount + len(sample) - len(s.candidates)
			return takenCount >= minSampleSize && time.Now().After(deadline) || cells.policy == failWhenFull && cells.isOverflowed
		}
		readCount, err := s.readPrefix(ctx, sample)
		if err != nil {
			return result, err
		}
		result.ReadCount += readCount
		sampleRate = order.getCoveredShare(sample[readCount:])
		if readCount < len(sample) || time.Now().After(deadline) {
			break
		}
	}
	result.CandidateCount = int(math.Round(float64(result.ReadCount) / sampleRate))
	result.IsSampled = sampleRate < 1
	result.Cells = cells.listCells(sampleRate)
	result.IsOverflowed = cells.isOverflowed
	return result, nil
}

// sampleOrder lists the candidates of a shard in the order of a hash of their IDs, so every prefix is a uniform sample of traces.
type sampleOrder struct {
	memory    memoryAccount
	shard     Shard
	selection *spanindex.Selection
	// The last sample has the hashes from firstHash up to lastHash.
	firstHash, lastHash uint64
	isStarted           bool
	sample              []hashedCandidate
}

type hashedCandidate struct {
	hash uint64
	spanindex.Candidate
}

// hashCandidate is independent of the hash that selects the shard, and of sampling rules, which use the ID's own bits.
func hashCandidate(candidate spanindex.Candidate) uint64 { return xxh3.Hash(candidate.TraceID[:]) }

// listNextSample returns the candidates that follow those of the previous call, at most 2*sampleSize.
func (o *sampleOrder) listNextSample(ctx context.Context) ([]spanindex.Candidate, error) {
	if o.isStarted {
		o.firstHash = o.lastHash + 1
	}
	o.isStarted = true
	o.lastHash = math.MaxUint64
	o.sample = o.sample[:0]
	parts, err := o.shard.ListParts(ctx, o.selection)
	for err == nil && len(parts) > 0 {
		var inner []spanindex.Part
		var candidates []spanindex.Candidate
		inner, candidates, err = parts[len(parts)-1].Load(ctx)
		parts = append(parts[:len(parts)-1], inner...)
		if err == nil && len(candidates) > 0 {
			err = o.memory.limits.RunQueryTask(ctx, func() error {
				o.addCandidates(candidates)
				return nil
			})
		}
		if err == nil {
			err = o.memory.growTo(ctx, len(o.sample)*bytesPerCandidate)
		}
	}
	o.sortSample()
	sample := make([]spanindex.Candidate, len(o.sample))
	for index, hashed := range o.sample {
		sample[index] = hashed.Candidate
	}
	return sample, err
}

func (o *sampleOrder) addCandidates(candidates []spanindex.Candidate) {
	for _, candidate := range candidates {
		if hash := hashCandidate(candidate); hash >= o.firstHash && hash <= o.lastHash {
			o.sample = append(o.sample, hashedCandidate{hash, candidate})
		}
		if len(o.sample) >= 2*sampleSize {
			o.sortSample()
			o.lastHash = o.sample[min(len(o.sample), sampleSize)-1].hash
			o.sample = slices.DeleteFunc(o.sample, func(listed hashedCandidate) bool { return listed.hash > o.lastHash })
		}
	}
}

// sortSample also removes the further candidates of a trace.
func (o *sampleOrder) sortSample() {
	slices.SortFunc(o.sample, func(a, b hashedCandidate) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return getCursor(a.Candidate).Compare(getCursor(b.Candidate))
	})
	o.sample = slices.CompactFunc(o.sample, func(a, b hashedCandidate) bool { return getCursor(a.Candidate) == getCursor(b.Candidate) })
}

// getCoveredShare returns the probability with which a trace was read, if unread remains of the last sample.
func (o *sampleOrder) getCoveredShare(unread []spanindex.Candidate) float64 {
	if len(unread) > 0 {
		return min(float64(hashCandidate(unread[0]))/math.MaxUint64, math.Nextafter(1, 0))
	}
	return float64(o.lastHash) / math.MaxUint64
}

// mergedCells is the sum of the Aggregate of all shards.
type mergedCells struct {
	cells        map[string]*Cell
	isOverflowed bool
	sample       client.Sample
}

// aggregateShards fails if a shard cannot answer, so a result never silently lacks one.
func aggregateShards(ctx context.Context, cluster Cluster, request AggregateRequest) (*mergedCells, error) {
	shardCount, err := cluster.CountShards()
	if err != nil {
		return nil, err
	}
	merged := &mergedCells{cells: make(map[string]*Cell)}
	var mutex sync.Mutex
	return merged, forEachShard(ctx, shardCount, func(ctx context.Context, shard int) error {
		result, err := cluster.AggregateShard(ctx, shard, request)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return merged.addAggregate(result)
	})
}

func (m *mergedCells) addAggregate(result Aggregate) error {
	m.isOverflowed = m.isOverflowed || result.IsOverflowed
	m.sample.IsSampled = m.sample.IsSampled || result.IsSampled
	m.sample.IsWeighted = m.sample.IsWeighted || result.IsWeighted
	m.sample.DeferredTraces += result.DeferredCount
	m.sample.TracesRead += result.ReadCount
	m.sample.CandidateTraces += result.CandidateCount
	for _, cell := range result.Cells {
		sum := m.cells[string(cell.Key)]
		if sum == nil && len(m.cells) >= 2*maxCellCount {
			m.isOverflowed = true
			continue
		}
		if sum == nil {
			sum = &Cell{Key: cell.Key, Min: cell.Min, Max: cell.Max}
			m.cells[string(cell.Key)] = sum
		}
		if err := sum.addCell(cell); err != nil {
			return fmt.Errorf("merge the quantiles of a shard: %w", err)
		}
	}
	return nil
}
