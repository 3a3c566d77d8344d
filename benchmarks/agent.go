package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/sdk"
)

// agentWarmup exceeds the age at which the ring compresses a block.
const agentWarmup = 6 * time.Second

const (
	noRules     = "rules: []"
	spanCounter = "retrace_agent_spans_total"
)

func measureAgent(ctx context.Context, agent *localcluster.Node, rulesPath string, duration time.Duration, rowPattern *regexp.Regexp) (rows []string, err error) {
	rules, err := os.ReadFile("../internal/agent/rules/testdata/ten-rules.yaml")
	if err != nil {
		return nil, err
	}
	// Dry run separates the cost of evaluation from that of the triggered traces.
	tenRules := strings.ReplaceAll(string(rules), "- name:", "- dry_run: true\n    name:")
	provider := sdk.NewProvider(sdk.WithSocketPath(agent.SocketPath), sdk.WithServiceName("payments"))
	defer func() { _ = provider.Shutdown(ctx) }() // The sender has flushed it.
	sendGRPC, err := newGRPCSender(ctx, agent.GRPCAddress)
	if err != nil {
		return nil, err
	}
	httpSender := newHTTPSender(agent.HTTPURL)
	for _, path := range []struct {
		name  string
		send  sendFunc
		rules string
	}{
		{"agent, Go library", newLibrarySender(provider), noRules},
		{"agent, Go library, 10 rules", newLibrarySender(provider), tenRules},
		{"agent, OTLP/gRPC", sendGRPC, noRules},
		{"agent, OTLP/gRPC, 10 rules", sendGRPC, tenRules},
		{"agent, OTLP/HTTP", httpSender.sendProtobuf, noRules},
		{"agent, OTLP/HTTP gzip", httpSender.sendGzip, noRules},
		{"agent, OTLP/HTTP JSON", httpSender.sendJSON, noRules},
	} {
		if !rowPattern.MatchString(path.name) {
			continue
		}
		log.Printf("measuring %s", path.name)
		if err := setRules(agent, rulesPath, path.rules); err != nil {
			return nil, err
		}
		row, err := measureAgentPath(ctx, agent, path.name, path.send, duration)
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", path.name, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func setRules(agent *localcluster.Node, rulesPath, rules string) error {
	if err := os.WriteFile(rulesPath, []byte(rules), 0o600); err != nil {
		return err
	}
	response, err := http.Post(agent.HTTPURL+"/api/v1/rules/reload", "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("reload rules: %s", response.Status)
	}
	return nil
}

// measureAgentPath saturates the agent first, so that the steady period runs on a ring whose pages are in use.
func measureAgentPath(ctx context.Context, agent *localcluster.Node, name string, send sendFunc, duration time.Duration) (string, error) {
	initialSpanCount, err := readCounter(agent.HTTPURL, spanCounter)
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
		spanCount, err := readCounter(agent.HTTPURL, spanCounter)
		if expected, actual := l.sentSpanCount.Load(), spanCount-initialSpanCount; err == nil && expected != actual {
			return fmt.Errorf("the agent buffered %d of %d spans", actual, expected)
		}
		return err
	})
}

func readCounter(baseURL, name string) (count int64, err error) {
	response, err := http.Get(baseURL + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families[name].GetMetric() {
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
