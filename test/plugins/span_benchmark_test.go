package plugins

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

var (
	roundCount         = flag.Int("rounds", 3, "alternating runs of each configuration in BenchmarkSpanCPU")
	configurationNames = flag.String("configurations", "queue,queue+pipeline,otlp", "what BenchmarkSpanCPU compares with the untraced program and the stock SDK")
)

// spanRates has the spans per second of each language. Its stock SDK sustains that rate on one core.
var spanRates = map[stack.Language]int{stack.Java: 50_000, stack.Python: 4000, stack.Node: 25_000}

// configuration is one way to run the program that generates spans.
type configuration struct {
	name      string
	tracing   stack.Tracing
	variables []string
}

var (
	// The cost of the program itself: its timer, its attributes and an API that does nothing.
	untracedConfiguration = configuration{"untraced", stack.Untraced, nil}
	// With its default queue of 2,048 spans, the stock SDK would drop some and seem cheaper.
	stockConfiguration = configuration{"stock", stack.Stock, []string{"OTEL_BSP_MAX_QUEUE_SIZE=262144"}}
	queueConfiguration = configuration{"queue", stack.Plugin, []string{"OTEL_TRACES_EXPORTER=none"}}
	otlpConfiguration  = configuration{"otlp", stack.Plugin, []string{"OTEL_TRACES_EXPORTER=none", "RETRACE_SOCKET=" + absentSocketPath}}
	// The SDK also passes every span to its exporter, which the plug-in then keeps from the agent.
	secondPipelineConfiguration = configuration{"queue+pipeline", stack.Plugin, stockConfiguration.variables}
)

// spanGenerator runs visits of 10 spans with 8 attributes each against a real agent.
type spanGenerator struct {
	*driver
	agent          *localcluster.Node
	rate           int
	initialCount   int // The agent's count of spans at the start.
	generatedCount int
}

func (l loader) startSpanGenerator(b *testing.B, agent *localcluster.Node, c configuration) *spanGenerator {
	arguments := slices.Concat([]string{"RETRACE_SOCKET=" + agent.SocketPath}, c.variables, l.buildCommand(b, c.tracing, agent.HTTPURL))
	if index := slices.Index(arguments, "-Xmx256m"); index >= 0 {
		// With batches of 512, the stock exporter can fall behind on a busy machine. Larger ones only lower its cost.
		arguments = slices.Replace(arguments, index, index+1, "-Xmx1g", "-Dotel.bsp.max.export.batch.size=4096")
	}
	g := &spanGenerator{agent: agent, rate: spanRates[l.language], initialCount: readSpanCount(b, agent)}
	g.driver = startDriverProcess(b, arguments)
	return g
}

func (g *spanGenerator) startLoad(b *testing.B, duration time.Duration) (spanCount int) {
	spanCount = int(duration.Seconds()*float64(g.rate)) / 10 * 10
	g.sendCommand(b, command{Op: "generate", Count: spanCount, Rate: g.rate})
	g.generatedCount += spanCount
	return spanCount
}

func (g *spanGenerator) waitForLoad(b *testing.B) {
	require.NoError(b, g.output.Decode(new(map[string]string)))
}

// countLostSpans ends the process.
func (g *spanGenerator) countLostSpans(b *testing.B) int {
	g.waitForExit(b)
	time.Sleep(2 * time.Second) // The agent reads its queues twice a second.
	return g.initialCount + g.generatedCount - readSpanCount(b, g.agent)
}

func readSpanCount(b *testing.B, agent *localcluster.Node) int {
	return sumMetric(b, agent, "retrace_agent_spans_total")
}

// sumMetric adds the series of an integer metric.
func sumMetric(b testing.TB, agent *localcluster.Node, metricName string) (count int) {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, agent.HTTPURL+"/metrics", nil)
	require.NoError(b, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if name, text, _ := strings.Cut(lines.Text(), " "); name == metricName || strings.HasPrefix(name, metricName+"{") {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(b, err)
			count += int(value)
		}
	}
	return count
}

// BenchmarkSpanCPU measures the whole process's CPU per span, in a program that only calls the tracing API.
func BenchmarkSpanCPU(b *testing.B) {
	d, _ := startCluster(b, []string{"host"}, bytesize.GB, 1)
	configurations := []configuration{untracedConfiguration, stockConfiguration}
	for _, c := range []configuration{queueConfiguration, secondPipelineConfiguration, otlpConfiguration} {
		if slices.Contains(strings.Split(*configurationNames, ","), c.name) {
			configurations = append(configurations, c)
		}
	}
	for _, l := range append(slices.Clone(loaders), nodeWithoutAddonLoader) {
		b.Run(l.name, func(b *testing.B) {
			costs := map[string][]float64{}
			for range *roundCount {
				for _, c := range configurations {
					g := l.startSpanGenerator(b, d.cluster.Agents[0], c)
					g.startLoad(b, *warmupDuration)
					g.waitForLoad(b)
					startSeconds := readCPUSeconds(b, g.process.Process.Pid)
					spanCount := g.startLoad(b, *measureDuration)
					g.waitForLoad(b)
					costs[c.name] = append(costs[c.name], (readCPUSeconds(b, g.process.Process.Pid)-startSeconds)*1e6/float64(spanCount))
					if lostCount := g.countLostSpans(b); c.tracing != stack.Untraced {
						require.Zero(b, lostCount, c.name)
					}
				}
			}
			getMedian := func(name string) float64 { return slices.Sorted(slices.Values(costs[name]))[*roundCount/2] }
			untraced, stock := getMedian(untracedConfiguration.name), getMedian(stockConfiguration.name)
			for _, c := range configurations {
				fmt.Printf("%-18s %-14s CPU µs per span: %.2f; ratio to stock %.2f, or %.2f without the untraced cost\n",
					l.name, c.name, costs[c.name], getMedian(c.name)/stock, (getMedian(c.name)-untraced)/(stock-untraced))
			}
		})
	}
}

// BenchmarkJavaLoss runs a cold JVM at its full rate, and pauses its agent for a second, once at the start and once later.
func BenchmarkJavaLoss(b *testing.B) {
	d, _ := startCluster(b, []string{"host"}, bytesize.GB, 1)
	agent := d.cluster.Agents[0]
	for _, l := range []loader{javaAgentLoader, javaSDKLoader} {
		for _, c := range []configuration{queueConfiguration, otlpConfiguration} {
			g := l.startSpanGenerator(b, agent, c)
			g.rate = 117_000
			g.runCommand(b, command{Op: "serve"})
			g.startLoad(b, 10*time.Second)
			for _, delay := range []time.Duration{time.Second, 4 * time.Second} {
				time.Sleep(delay)
				agent.Pause()
				time.Sleep(time.Second)
				agent.Resume()
			}
			g.waitForLoad(b)
			lostCount := g.countLostSpans(b)
			fmt.Printf("%-10s %-5s lost %d of %d spans at %d/s\n", l.name, c.name, lostCount, g.generatedCount, g.rate)
			assert.Zero(b, lostCount)
		}
	}
}
