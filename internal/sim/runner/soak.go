package runner

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/checker"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/soak"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const resourceSampleInterval = 2 * time.Second

// sampleResources samples every node that stays in the fleet, from time 0 to the end of the drain.
func (r *run) sampleResources(ctx context.Context) []soak.Sample {
	nodes := slices.Clone(r.cluster.Coordinators)
	for index, agent := range r.cluster.Agents {
		if r.workload.Hosts[r.hosts[index]].RemovalTime == workload.Never {
			nodes = append(nodes, agent)
		}
	}
	samples := make([][]soak.Sample, len(nodes))
	var sampling sync.WaitGroup
	for index, node := range nodes {
		sampling.Go(func() { samples[index] = r.sampleNode(ctx, node) })
	}
	sampling.Wait()
	return slices.Concat(samples...)
}

// sampleNode omits the times at which a fault keeps the node from answering.
func (r *run) sampleNode(ctx context.Context, node *localcluster.Node) (samples []soak.Sample) {
	endTime := r.scenario.GetEndTime()
	for next := endTime % resourceSampleInterval; next <= endTime && r.clock.WaitUntil(ctx, next); next += resourceSampleInterval {
		if metrics, err := r.api.download(ctx, cmp.Or(node.APIURL, node.HTTPURL)+"/metrics", pollTimeout); err == nil {
			r.api.resetFailure(node.APIURL) // The leak check needs the same share of the reads on each coordinator in both thirds.
			values := soak.MeasureResources(string(metrics), node.DataDirectory, node.MarkDirectory, node.BufferDirectory)
			samples = append(samples, soak.Sample{TimeS: next.Seconds(), Node: node.Name, Values: values})
		}
	}
	return samples
}

// startSoak starts to sample resources and to check requests during the run. The returned function waits for both.
func (r *run) startSoak(ctx context.Context, requestChecker *checker.Checker) (waitForSoak func()) {
	requestChecker.EnableContinuousCheck()
	var running sync.WaitGroup
	running.Go(func() { r.result.Soak = soak.AnalyzeSamples(r.sampleResources(ctx), r.scenario.DurationS) })
	running.Go(func() { r.classifyRequests(ctx, requestChecker, fault.ListPlannedAgentFaults(r.scenario)) })
	return running.Wait
}
