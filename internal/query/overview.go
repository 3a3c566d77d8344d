package query

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

// The key of an overview's cell is a group, a name and a step. Its value is 1 for a trace with an error.
const (
	groupTotal    = "total"
	groupTrigger  = "trigger"
	groupService  = "service"
	groupDuration = "duration"
)

// callsTimeDivisor gives the calls a part of the read time. They share the processors with the counts, which need the larger sample.
const callsTimeDivisor = 2

// durationBounds has six round bounds for each power of ten. The last exceeds model.MaxTraceDuration.
var durationBounds = func() []time.Duration {
	bounds := []time.Duration{0}
	for tenth := 10 * time.Microsecond; bounds[len(bounds)-1] <= model.MaxTraceDuration; tenth *= 10 {
		bounds = append(bounds, 10*tenth, 15*tenth, 20*tenth, 30*tenth, 50*tenth, 70*tenth)
	}
	return bounds
}()

// OverviewRequest asks for the counts of the traces that match, in steps from Traces.From up to Traces.To. It may have no Queries.
type OverviewRequest struct {
	Filter
	Step, Timeout time.Duration
}

func newOverviewCounter(cells *table, from time.Time, step time.Duration) traceCounter {
	var key []byte
	return func(trace *scannedTrace) error {
		failures, err := trace.listFailures()
		stepText := strconv.FormatInt((trace.header.AcceptedAtUnixMicro-from.UnixMicro())/step.Microseconds(), 10)
		cells.startSpan() // A trace counts once in each cell.
		addTrace := func(group, name string) {
			for _, lastPart := range []string{stepText, totalStep} {
				key = appendKeyPart(appendKeyPart(appendKeyPart(key[:0], group), name), lastPart)
				cells.addSpan(key, float64(min(len(failures), 1)))
			}
		}
		addTrace(groupTotal, "")
		for _, name := range trace.shared.Triggers {
			addTrace(groupTrigger, string(name))
		}
		for _, failure := range failures {
			addTrace(groupService, failure.service)
		}
		nextBucket, _ := slices.BinarySearch(durationBounds, trace.shared.Duration+1)
		addTrace(groupDuration, strconv.Itoa(nextBucket-1))
		return err
	}
}

// ComputeOverview returns the figures of the incident page. All counts of traces come from one sample, so they agree with each other.
func ComputeOverview(ctx context.Context, cluster Cluster, request OverviewRequest) (*client.Overview, error) {
	counted := AggregateRequest{Filter: request.Filter, Kind: aggregateOverview, Timeout: request.Timeout, Step: request.Step}
	called := request.Filter
	called.Queries = append([]string{EverySpan}, request.Queries...)
	if len(request.Queries) == 0 {
		counted.Queries = called.Queries
		counted.CountsEveryTrace = true
	}
	var merged *mergedCells
	var calls List[client.Call]
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		merged, err = aggregateShards(ctx, cluster, counted)
		return err
	})
	group.Go(func() (err error) {
		calls, err = ListCalls(ctx, cluster, called, request.Timeout/callsTimeDivisor)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	stepCount := countSteps(request.Traces.From, request.Traces.To, request.Step)
	if merged.isOverflowed || len(listTotals(merged.cells))*stepCount > maxPointCount {
		return nil, &LimitError{fmt.Sprintf("the traces have too many trigger names or failing services for %d steps: add a condition, or use a longer step", stepCount)}
	}
	overview := buildOverview(merged, stepCount)
	overview.From = request.Traces.From.UTC()
	overview.To = request.Traces.To.UTC()
	overview.StepMS = convertToMilliseconds(request.Step)
	overview.Calls = append([]client.Call{}, calls.Items...)
	overview.AreCallsPartial = calls.IsPartial
	return overview, nil
}

func buildOverview(merged *mergedCells, stepCount int) *client.Overview {
	overview := &client.Overview{
		Sample: merged.sample, Total: newTraceCounts(stepCount),
		Triggers: []client.TraceCounts{}, FailingServices: []client.TraceCounts{}, Durations: []client.DurationCounts{},
	}
	countsByBucket := make(map[int]client.TraceCounts)
	firstBucket, lastBucket := len(durationBounds), 0
	for _, total := range listTotals(merged.cells) {
		parts := splitKey(total.Key)
		counts := buildTraceCounts(merged.cells, total, stepCount)
		switch parts[0] {
		case groupTotal:
			overview.Total = counts
		case groupTrigger:
			counts.Name = parts[1]
			overview.Triggers = append(overview.Triggers, counts)
		case groupService:
			counts.Name = parts[1]
			overview.FailingServices = append(overview.FailingServices, counts)
		case groupDuration:
			bucket, _ := strconv.Atoi(parts[1]) // newOverviewCounter has formatted it.
			countsByBucket[bucket] = counts
			firstBucket = min(firstBucket, bucket)
			lastBucket = max(lastBucket, bucket)
		}
	}
	for bucket := firstBucket; bucket <= lastBucket; bucket++ {
		counts, isCounted := countsByBucket[bucket]
		if !isCounted {
			counts = newTraceCounts(stepCount)
		}
		overview.Durations = append(overview.Durations, client.DurationCounts{
			MinMS: convertToMilliseconds(durationBounds[bucket]), MaxMS: convertToMilliseconds(durationBounds[bucket+1]), TraceCounts: counts,
		})
	}
	return overview
}

func newTraceCounts(stepCount int) client.TraceCounts {
	return client.TraceCounts{Steps: make([]float64, stepCount), FailedSteps: make([]float64, stepCount)}
}

func buildTraceCounts(cells map[string]*Cell, total *Cell, stepCount int) client.TraceCounts {
	counts := newTraceCounts(stepCount)
	counts.Count = total.Count
	counts.Error = convertToError(total.CountMoment)
	counts.FailedCount = total.Sum
	for step := range stepCount {
		if cell := findStepCell(cells, total, step); cell != nil {
			counts.Steps[step] = cell.Count
			counts.FailedSteps[step] = cell.Sum
		}
	}
	return counts
}
