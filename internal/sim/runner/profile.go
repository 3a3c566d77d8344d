package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const maxProfileS = 10

// saveProfiles records, in the middle of the peak, the generator, a coordinator, and this machine's first and last
// agents. The first is hot unless the machine has no hot host.
func (r *run) saveProfiles(ctx context.Context) error {
	if err := os.MkdirAll(r.options.ProfileDirectory, 0o755); err != nil {
		return err
	}
	peak := report.FindPeak(r.scenario)
	lengthS := max(1, min(maxProfileS, int(peak.EndS-peak.StartS)-1))
	startS := (peak.StartS + peak.EndS - float64(lengthS)) / 2
	if !r.clock.WaitUntil(ctx, scenario.ToDuration(startS)) {
		return ctx.Err()
	}
	urls := map[string]string{"agent": r.cluster.Agents[len(r.hosts)-1].HTTPURL}
	if r.hosts[0] < r.scenario.Fleet.HotHosts {
		urls["hot-agent"] = r.cluster.Agents[0].HTTPURL
	}
	if r.options.Machine.Index == 0 && !r.options.ProfilesOnlyAgents {
		urls["coordinator"] = r.api.urls[0]
	}
	var saving errgroup.Group
	for name, url := range urls {
		saving.Go(func() error { return r.saveNodeProfiles(ctx, name, url, lengthS) })
	}
	return errors.Join(r.saveOwnProfile(ctx, scenario.ToDuration(startS+float64(lengthS))), saving.Wait())
}

func (r *run) saveNodeProfiles(ctx context.Context, name, baseURL string, lengthS int) error {
	for _, file := range []struct{ suffix, path string }{
		{".pprof", fmt.Sprintf("/debug/pprof/profile?seconds=%d", lengthS)},
		{"-heap.pprof", "/debug/pprof/heap"},
		{"-metrics.txt", "/metrics"},
	} {
		content, err := r.api.download(ctx, baseURL+file.path, readTimeout)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(r.options.ProfileDirectory, name+file.suffix), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) saveOwnProfile(ctx context.Context, endTime time.Duration) error {
	file, err := os.Create(filepath.Join(r.options.ProfileDirectory, "generator.pprof"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		r.clock.WaitUntil(ctx, endTime)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
