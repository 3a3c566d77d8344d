package plugins

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

var (
	paymentRate     = flag.Int("payment-rate", 100, "payments per second in benchmarks")
	warmupDuration  = flag.Duration("warmup", 30*time.Second, "duration of the load before a benchmark measures")
	measureDuration = flag.Duration("measure", 20*time.Second, "duration of a benchmark's measurement")

	tracings = []stack.Tracing{stack.Untraced, stack.Stock, stack.Plugin}
)

// runAtRate calls work concurrently, ratePerSecond times in each second of duration.
func runAtRate(ratePerSecond int, duration time.Duration, work func(index int)) (count int) {
	var group sync.WaitGroup
	defer group.Wait()
	startTime, interval := time.Now(), time.Second/time.Duration(ratePerSecond)
	count = int(duration / interval)
	for index := range count {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
		group.Go(func() { work(index) })
	}
	return count
}

// runPayments sends successful payments. It bounds their concurrency, so that a cold service builds no backlog.
func (d *deployment) runPayments(b *testing.B, duration time.Duration) int {
	slots := make(chan struct{}, 8)
	return runAtRate(*paymentRate, duration, func(int) {
		slots <- struct{}{}
		_, status, err := d.SendPayment(b.Context(), "", "")
		assert.Equal(b, http.StatusOK, status, err)
		<-slots
	})
}

// readCPUSeconds includes the children of the process, such as gunicorn's workers.
func readCPUSeconds(b *testing.B, pid int) (seconds float64) {
	processes, err := procfs.AllProcs()
	assert.NoError(b, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && (stat.PID == pid || stat.PPID == pid) {
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// BenchmarkServiceCPU measures the HTTP services of the payment example, with each kind of tracing in turn.
func BenchmarkServiceCPU(b *testing.B) {
	costs := map[string][]float64{} // CPU microseconds per request, in the order of tracings.
	for _, tracing := range tracings {
		b.Run(string(tracing), func(b *testing.B) {
			d := startDeployment(b, tracing)
			d.runPayments(b, *warmupDuration)
			startSeconds := map[string]float64{}
			for name, service := range d.Services {
				startSeconds[name] = readCPUSeconds(b, service.Process.GetPID())
			}
			requestCount := d.runPayments(b, *measureDuration)
			for name, service := range d.Services {
				costs[name] = append(costs[name], (readCPUSeconds(b, service.Process.GetPID())-startSeconds[name])*1e6/float64(requestCount))
			}
		})
	}
	for _, name := range pluginServiceNames {
		fmt.Printf("%-10s CPU µs per request with tracing %s: %.0f\n", name, tracings, costs[name])
	}
}

// BenchmarkPaymentLatency measures the time from the later of a trigger's acceptance and the response, until a read
// returns a complete trace with exact evidence. Of every 20 payments, one is declined, one rejected and one slow.
func BenchmarkPaymentLatency(b *testing.B) {
	d := startDeployment(b, stack.Plugin)
	d.runPayments(b, *warmupDuration)
	queries := [20]string{0: "card=declined", 7: "card=stolen", 14: "ledger_delay_ms=600"}
	var mutex sync.Mutex
	var latencies []time.Duration
	runAtRate(*paymentRate, *measureDuration, func(index int) {
		query := queries[index%len(queries)]
		id, _, err := d.SendPayment(b.Context(), query, "")
		if assert.NoError(b, err) && query != "" {
			latency := d.measureLatency(b, id)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
		}
	})
	require.NotEmpty(b, latencies)
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies)), "traces")
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(float64(latencies[(len(latencies)-1)*percentile/100].Milliseconds()), unit)
	}
}

func (d *deployment) measureLatency(b *testing.B, id client.TraceID) time.Duration {
	const timeout = 20 * time.Second
	var trace *client.Trace
	var err error
	for responseTime := time.Now(); time.Since(responseTime) < timeout; time.Sleep(20 * time.Millisecond) {
		if trace, err = d.coordinator.GetTrace(b.Context(), id); err == nil && trace.Status == client.StatusComplete {
			assert.Equal(b, "exact", trace.Evidence)
			return min(time.Since(responseTime), time.Since(trace.Triggers[0].AcceptedAt))
		}
	}
	if assert.NoError(b, err) {
		b.Errorf("trace %s is %s after %s; missing: %+v", id, trace.Status, timeout, trace.Missing)
	}
	return timeout
}
