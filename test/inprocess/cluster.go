// Package inprocess runs coordinators and agents in the test's process, with real sockets and files.
package inprocess

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent"
	"github.com/dalmora-pay/retrace/internal/coordinator"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// Cluster is a set of coordinators with two shards and an export wait of 100 ms. The test's cleanup stops it.
type Cluster struct {
	Nodes   []*coordinator.Node // Nil while stopped.
	t       *testing.T
	configs []coordinator.Config
	peers   []string
}

func reserveAddresses(t *testing.T, count int) (addresses []string) {
	ports, release, err := localcluster.ReservePorts(count)
	require.NoError(t, err)
	t.Cleanup(release)
	for _, port := range ports {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
	}
	return addresses
}

func parseFlags(t *testing.T, register func(*pflag.FlagSet), arguments ...string) {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	register(flags)
	require.NoError(t, flags.Parse(arguments))
}

// StartCluster returns an initialized cluster.
func StartCluster(t *testing.T, nodeCount int) *Cluster {
	c := &Cluster{Nodes: make([]*coordinator.Node, nodeCount), t: t, configs: make([]coordinator.Config, nodeCount), peers: reserveAddresses(t, nodeCount)}
	for index, address := range c.peers {
		parseFlags(t, c.configs[index].RegisterFlags,
			"--name", fmt.Sprint("node-", index), "--cluster-address", address, "--data-dir", t.TempDir(), "--mark-dir", t.TempDir())
		c.configs[index].Membership.Peers = c.peers
		c.StartNode(index)
		t.Cleanup(func() { c.StopNode(index) })
	}
	require.NoError(t, c.Nodes[0].Membership().Initialize(t.Context(), 2, min(nodeCount, 3)))
	for _, node := range c.Nodes {
		testutil.WaitForSuccess(t, node.CheckReady)
	}
	c.SetSetting("export_wait", `"100ms"`)
	return c
}

// StartNode starts a stopped node on its data directory.
func (c *Cluster) StartNode(index int) {
	node, err := coordinator.Start(c.configs[index], slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.NoError(c.t, err)
	c.Nodes[index] = node
}

// StopNode does nothing for a stopped node.
func (c *Cluster) StopNode(index int) {
	if c.Nodes[index] != nil {
		c.Nodes[index].Close()
		c.Nodes[index] = nil
	}
}

// GetRunningNode returns the running node with the lowest index.
func (c *Cluster) GetRunningNode() *coordinator.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *coordinator.Node) bool { return node != nil })]
}

// SetSetting commits one cluster setting, whose value is JSON.
func (c *Cluster) SetSetting(key, value string) {
	update, err := settings.ParseUpdate(fmt.Appendf(nil, "{%q: %s}", key, value), settings.Validators{
		ValidateRedaction: func(settings.Redaction) error { return nil },
	})
	require.NoError(c.t, err)
	testutil.WaitForSuccess(c.t, func() error {
		_, err := c.GetRunningNode().Membership().UpdateSettings(c.t.Context(), update)
		return err
	})
}

// WaitForTrace waits until the trace otlptest.NewTraceID(traceNumber) has no pending trigger and matches one of expected: its
// status, its sorted span names and its missing hosts, as in "incomplete [root] [b unreachable]".
func (c *Cluster) WaitForTrace(traceNumber int, expected ...string) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, func() error {
		var actual string
		err := c.GetRunningNode().ForEachTrace(c.t.Context(), []model.TraceID{otlptest.NewTraceID(traceNumber)}, func(_ model.TraceID, trace model.StoredTrace) (err error) {
			actual, err = formatTrace(trace)
			return err
		})
		if err == nil && !slices.Contains(expected, actual) {
			return fmt.Errorf("trace %d is %q, expected %q", traceNumber, actual, expected)
		}
		return err
	})
}

func formatTrace(trace model.StoredTrace) (string, error) {
	if len(trace.Pending) > 0 || len(trace.Revisions) == 0 {
		return "unfinished", nil
	}
	var names, hosts []string
	var decoder block.Decoder
	for _, revision := range trace.Revisions {
		for _, data := range revision.Data {
			if err := decoder.ForEachSpan(data.Blocks, func(_ *otlp.Source, span []byte) error {
				var fields otlp.SpanFields
				err := otlp.ScanSpan(span, &fields)
				names = append(names, string(fields.Name))
				return err
			}); err != nil {
				return "", err
			}
		}
	}
	last := trace.Revisions[len(trace.Revisions)-1]
	stored, err := manifest.Read(&last)
	if err != nil {
		return "", err
	}

	for _, missing := range stored.ListMissing() {
		hosts = append(hosts, missing.Host+" "+string(missing.Reason))
	}
	slices.Sort(names)
	slices.Sort(hosts)
	return fmt.Sprint(stored.Status, slices.Compact(names), hosts), nil
}

// Host is an agent whose spans belong to a service with the host's name.
type Host struct {
	cluster *Cluster
	address string
	config  agent.Config
	agent   *agent.Agent
}

// AddHost starts an agent.
func (c *Cluster) AddHost(name string) *Host {
	directory, err := os.MkdirTemp("", "agent") // The path of TempDir may be too long for a Unix socket.
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, os.RemoveAll(directory)) })
	host := &Host{cluster: c, address: reserveAddresses(c.t, 1)[0]}
	parseFlags(c.t, host.config.RegisterFlags, "--http-address", host.address, "--grpc-address=127.0.0.1:0", "--buffer-size=32MB",
		"--data-dir", directory, "--buffer-dir", filepath.Join(directory, "buffer"), "--socket", filepath.Join(directory, "socket"))
	host.config.Host, host.config.Coordinators = name, c.peers
	host.StartAgent()
	c.t.Cleanup(host.StopAgent)
	return host
}

// StartAgent starts the agent on the host's directories.
func (h *Host) StartAgent() {
	var err error
	h.agent, err = agent.Start(h.config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	require.NoError(h.cluster.t, err)
}

// StopAgent stops the agent without a drain.
func (h *Host) StopAgent() { require.NoError(h.cluster.t, h.agent.Close()) }

// DeleteBuffer deletes the buffer of a stopped agent.
func (h *Host) DeleteBuffer() { require.NoError(h.cluster.t, os.RemoveAll(h.config.BufferDirectory)) }

// NewSpan returns a server span of the trace otlptest.NewTraceID(traceNumber). A parentID of zero makes it the root.
func NewSpan(traceNumber int, name string, spanID, parentID byte) *tracepb.Span {
	span := otlptest.NewSpan(traceNumber, name)
	if span.SpanId, span.Kind = []byte{7: spanID}, tracepb.Span_SPAN_KIND_SERVER; parentID != 0 {
		span.ParentSpanId = []byte{7: parentID}
	}
	return span
}

// ExportSpan sends a span as a stock SDK does, and waits until every running node has the host's service in its registry.
func (h *Host) ExportSpan(span *tracepb.Span) {
	t, body := h.cluster.t, otlptest.NewRequest(h.config.Host, otlptest.Marshal(span))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+h.address+"/v1/traces", bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	for _, node := range h.cluster.Nodes {
		testutil.WaitUntil(t, "the host's service is registered", func() bool {
			return node == nil || slices.ContainsFunc(node.Membership().GetHosts(), func(record *membership.HostRecord) bool {
				return slices.Contains(record.Services, h.config.Host)
			})
		})
	}
}

// SubmitTrigger repeats a trigger through the agent until it is accepted.
func (h *Host) SubmitTrigger(traceNumber int) {
	api := client.New("http://"+h.address, "")
	defer api.Close()
	testutil.WaitForSuccess(h.cluster.t, func() error { return api.Trigger(h.cluster.t.Context(), otlptest.NewTraceID(traceNumber), "slow") })
}

// DrainAgent drains and stops the agent.
func (h *Host) DrainAgent() {
	<-h.agent.StartDrain()
	h.StopAgent()
}
