package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/sdk"
)

// agentWarmup exceeds the age at which the ring compresses a block.
const agentWarmup = 6 * time.Second

func measureAgent(ctx context.Context, agent *localcluster.Node, duration time.Duration) (rows []string, err error) {
	provider := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName("payments"))
	defer func() { _ = provider.Shutdown(ctx) }() // The sender has flushed it.
	sendGRPC, err := newGRPCSender(ctx, agent.GRPCAddress)
	if err != nil {
		return nil, err
	}
	httpSender := newHTTPSender(agent.HTTPURL)
	for _, path := range []struct {
		name string
		send sendFunc
	}{
		{"agent, Go library", newLibrarySender(provider)},
		{"agent, OTLP/gRPC", sendGRPC},
		{"agent, OTLP/HTTP", httpSender.sendProtobuf},
		{"agent, OTLP/HTTP gzip", httpSender.sendGzip},
		{"agent, OTLP/HTTP JSON", httpSender.sendJSON},
	} {
		log.Printf("measuring %s", path.name)
		row, err := measureAgentPath(ctx, agent, path.name, path.send, duration)
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", path.name, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// measureAgentPath saturates the agent first, so that the steady period runs on a ring whose pages are in use.
func measureAgentPath(ctx context.Context, agent *localcluster.Node, name string, send sendFunc, duration time.Duration) (string, error) {
	initialSpanCount, err := readSpanCount(agent)
	if err != nil {
		return "", err
	}
	l := &load{send: send, duration: duration, processIDs: []int{agent.GetPID()}}
	saturated, err := l.measureSaturated(ctx, duration*3/4)
	if err != nil {
		return "", err
	}
	steady, err := l.measureSteady(ctx, agentWarmup)
	if err != nil {
		return "", err
	}
	return formatIngestRow(name, steady[0], saturated[0]), waitUntil(func() error {
		spanCount, err := readSpanCount(agent)
		if expected, actual := l.sentSpanCount.Load(), spanCount-initialSpanCount; err == nil && expected != actual {
			return fmt.Errorf("the agent buffered %d of %d spans", actual, expected)
		}
		return err
	})
}

func readSpanCount(agent *localcluster.Node) (count int64, err error) {
	response, err := http.Get(agent.HTTPURL + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families["retrace_agent_spans_total"].GetMetric() {
		count += int64(metric.GetCounter().GetValue())
	}
	return count, err
}

// waitUntil polls check, and returns its last error after a timeout.
func waitUntil(check func() error) error {
	for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
