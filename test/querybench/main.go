// Command querybench stores the traces of a scenario through the restore endpoint, which is much cheaper than collecting them. It
// supplies the data for the figures in docs/query.md.
//
// One service has a bad version on half of its hosts. Every visit there fails, and so do the visits above it.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const batchBytes = 16 << 20 // Of spans, before compression.

var (
	apiURLs      = flag.String("urls", "http://127.0.0.1:7480", "comma-separated URLs of the coordinators' API; empty stores nothing")
	otlpURL      = flag.String("otlp-url", "", "OTLP/HTTP endpoint of another store that gets the same spans")
	scenarioPath = flag.String("scenario", "scenarios/full-size-traces.yaml", "scenario whose first phase supplies the requests")
	seed         = flag.Int("seed", 1, "seed of the requests; another one gives other trace IDs")
	traceCount   = flag.Int("traces", 18_000, "count of traces")
	period       = flag.Duration("period", time.Minute, "time over which the requests start")
	isLive       = flag.Bool("live", false, "start the period now and store each trace at its time; otherwise the period ends now")
	workerCount  = flag.Int("workers", 4, "concurrent requests")
)

func main() {
	flag.Parse()
	if err := storeTraces(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func storeTraces(ctx context.Context) error {
	tracesPerSecond := float64(*traceCount) / period.Seconds()
	loaded, err := scenario.Load(*scenarioPath, []string{
		fmt.Sprint("seed=", *seed), fmt.Sprint("duration_s=", period.Seconds()), "warmup_s=0", "fleet.services=16", "drain_s=0", fmt.Sprintf("triggers.0.rate_per_s=%f", tracesPerSecond),
	})
	if err != nil {
		return err
	}
	load, startTime := workload.New(loaded), time.Now()
	epoch, pacer := startTime.Add(-*period), rate.NewLimiter(rate.Inf, 0)
	if *isLive {
		epoch, pacer = startTime, rate.NewLimiter(rate.Limit(tracesPerSecond), 100)
	}
	arrivals := make(chan workload.Arrival)
	workers, ctx := errgroup.WithContext(ctx)
	urls := strings.Split(*apiURLs, ",")
	for index := range *workerCount {
		workers.Go(func() error { return sendBatches(ctx, newGenerator(load, epoch), arrivals, urls[index%len(urls)]) })
	}
	count := 0
	for cursor := load.Streams[0].NewCursor(); cursor.IsValid() && pacer.Wait(ctx) == nil; cursor.Advance() {
		select {
		case arrivals <- cursor.Arrival:
			count++
		case <-ctx.Done():
		}
	}
	close(arrivals)
	err = workers.Wait()
	log.Printf("sent %d traces in %s", count, time.Since(startTime).Round(time.Millisecond))
	return err
}

func sendBatches(ctx context.Context, traces *generator, arrivals <-chan workload.Arrival, apiURL string) error {
	api := client.New(apiURL, "")
	for {
		var pages []segment.Page
		startTime := time.Now()
		traces.spans.Reset()
		for arrival := range arrivals {
			pages = append(pages, traces.buildPage(arrival))
			if traces.spans.Size() >= batchBytes || time.Since(startTime) > time.Second {
				break
			}
		}
		if len(pages) == 0 {
			return nil
		}
		if apiURL != "" {
			if _, err := api.RestoreSegment(ctx, segment.EncodePages(pages, false)); err != nil {
				return err
			}
		}
		if *otlpURL != "" {
			if err := exportSpans(traces.spans.AppendRequest(nil)); err != nil {
				return err
			}
		}
	}
}

func exportSpans(request []byte) error {
	response, err := http.Post(*otlpURL, "application/x-protobuf", bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: status %s", *otlpURL, response.Status)
	}
	return nil
}
