package plugins

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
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
	paymentRate     = flag.Int("payment-rate", 200, "payments per second in benchmarks")
	warmupDuration  = flag.Duration("warmup", 60*time.Second, "duration of the load before a benchmark measures")
	measureDuration = flag.Duration("measure", 30*time.Second, "duration of a benchmark's measurement")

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

// cpuTable holds CPU microseconds per request, by subject and tracing.
type cpuTable struct{ sync.Map }

func (c *cpuTable) measureLoad(b *testing.B, tracing stack.Tracing, pids map[string]int, runLoad func(time.Duration) (requestCount int)) {
	runLoad(*warmupDuration)
	startSeconds := map[string]float64{}
	for subject, pid := range pids {
		startSeconds[subject] = readCPUSeconds(b, pid)
	}
	requestCount := runLoad(*measureDuration)
	for subject, pid := range pids {
		c.Store(subject+string(tracing), (readCPUSeconds(b, pid)-startSeconds[subject])*1e6/float64(requestCount))
	}
}

func (c *cpuTable) printRow(subject string) {
	getCost := func(tracing stack.Tracing) float64 {
		cost, _ := c.Load(subject + string(tracing))
		return cost.(float64)
	}
	untraced, stock, plugin := getCost(stack.Untraced), getCost(stack.Stock), getCost(stack.Plugin)
	fmt.Printf("%-10s CPU µs per request: untraced %.1f, stock %.1f, plug-in %.1f: %+.1f%% of the stock SDK's\n",
		subject, untraced, stock, plugin, 100*(plugin-stock)/(stock-untraced))
}

// BenchmarkServiceCPU runs three copies of the payment example side by side, one for each kind of tracing.
func BenchmarkServiceCPU(b *testing.B) {
	var table cpuTable
	var group sync.WaitGroup
	deployments := map[stack.Tracing]*deployment{}
	for _, tracing := range tracings {
		deployments[tracing] = startDeployment(b, tracing)
	}
	for tracing, d := range deployments {
		pids := map[string]int{}
		for name, service := range d.Services {
			pids[name] = service.Process.GetPID()
		}
		group.Go(func() {
			table.measureLoad(b, tracing, pids, func(duration time.Duration) int { return d.runPayments(b, duration) })
		})
	}
	group.Wait()
	for _, name := range append(slices.Clone(pluginServiceNames), "receipts") {
		table.printRow(name)
	}
}

// BenchmarkSpanCPU is the worst case: programs that call the tracing API in a loop, with no instrumented library.
func BenchmarkSpanCPU(b *testing.B) {
	const commandRate = 50
	// The stock Java exporter drops spans at a few times this rate.
	requestsPerCommand := map[stack.Language]int{stack.Java: 50, stack.Python: 20, stack.Node: 100}
	mux := newPropagationMux(b)
	mux.HandleFunc("POST /", func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	agent := httptest.NewServer(mux)
	defer agent.Close()
	attributes := map[string]string{"server.address": "ledger.internal"}
	for index := range 9 {
		attributes[fmt.Sprint("request.attribute_", index)] = "a value of 24 characters"
	}
	var table cpuTable
	var group sync.WaitGroup
	for _, l := range loaders {
		for _, tracing := range tracings {
			driver := startDriverProcess(b, append([]string{"OTEL_BSP_MAX_QUEUE_SIZE=16384"}, l.buildCommand(b, tracing, agent.URL)...))
			driver.runCommand(b, command{Op: "serve"})
			serve := command{Op: "serve", Count: requestsPerCommand[l.language], Attributes: attributes, Headers: buildInboundHeaders("retrace=" + inboundBreadcrumb)}
			if tracing != stack.Plugin {
				delete(serve.Headers, "tracestate")
			}
			var mutex sync.Mutex
			group.Go(func() {
				table.measureLoad(b, tracing, map[string]int{l.name: driver.process.Process.Pid}, func(duration time.Duration) int {
					return serve.Count * runAtRate(commandRate, duration, func(int) {
						mutex.Lock()
						defer mutex.Unlock()
						driver.runCommand(b, serve)
					})
				})
				assert.NotRegexp(b, "(?i)dropp", readFile(b, driver.logPath))
			})
		}
	}
	group.Wait()
	for _, l := range loaders {
		table.printRow(l.name)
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
