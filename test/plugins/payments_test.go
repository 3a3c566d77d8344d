package plugins

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// pluginServiceNames has one service for each plug-in.
var pluginServiceNames = []string{"checkout", "risk", "authorizer"}

// TestPaymentExample runs its cases in sequence on one deployment, which is slow to start.
func TestPaymentExample(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stack.Plugin)
	t.Run("failed and slow payments", d.checkTriggeredPayments)
	t.Run("rolling agent upgrade", d.checkRollingUpgrade)
	for _, service := range d.Services {
		require.NotContains(t, readFile(t, service.Process.LogPath), "uses OTLP")
	}

	d.switchToOTLP(t) // The other cases are harder with no queue.
	t.Run("failed and slow payments over OTLP", d.checkTriggeredPayments)

	lateID := d.requirePayment(t, "card=declined&broker_delay_ms=60000", http.StatusPaymentRequired)
	earlyTrace := d.waitForTrace(t, lateID, expectMissing("checkout call_unresolved"))
	t.Run("late consumer", func(t *testing.T) {
		require.Greater(t, d.waitForCompleteTrace(t, lateID, "exact", paymentSpanCounts).Revision, earlyTrace.Revision)
	})
	// It precedes the restarts, because the period of a trace with no root covers every earlier loss interval.
	t.Run("killed services", d.checkKilledServices)
	for _, name := range pluginServiceNames {
		t.Run("queue overflow in "+name, func(t *testing.T) { d.checkQueueOverflow(t, name) })
	}
	t.Run("rolling agent upgrade over OTLP", d.checkRollingUpgrade)
	for _, name := range pluginServiceNames {
		t.Run("no plug-in in "+name, func(t *testing.T) {
			d.restartService(t, name, func(service *stack.Service) { service.Tracing = stack.Stock })
			id := d.requirePayment(t, "", http.StatusOK)
			d.triggerTrace(t, id)
			d.waitForCompleteTrace(t, id, "inferred", paymentSpanCounts)
		})
	}
	t.Run("scale-in", d.checkScaleIn)
}

// expectMissing accepts a trace whose missing entries are expectedEntries, each as "HOST REASON", in ascending order.
func expectMissing(expectedEntries ...string) func(*client.Trace) error {
	return func(trace *client.Trace) error {
		var actualEntries []string
		for _, entry := range trace.Missing {
			actualEntries = append(actualEntries, fmt.Sprint(entry.Host, " ", entry.Reason))
		}
		slices.Sort(actualEntries)
		if trace.Status != client.StatusIncomplete || !slices.Equal(expectedEntries, slices.Compact(actualEntries)) {
			return fmt.Errorf("expected the missing entries %q, actual status %s with %+v", expectedEntries, trace.Status, trace.Missing)
		}
		return nil
	}
}

func (d *deployment) checkTriggeredPayments(t *testing.T) {
	rejectedSpanCounts := map[string]int{"checkout": 3, "risk": 4, "ledger": 2, "receipts": 3}
	for _, payment := range []struct {
		query, service, trigger string
		status                  int
		spanCounts              map[string]int
	}{
		{"card=declined", "authorizer", "payment_failed", http.StatusPaymentRequired, paymentSpanCounts},
		{"card=stolen", "risk", "risk_rejected", http.StatusForbidden, rejectedSpanCounts},
		{"ledger_delay_ms=600", "checkout", "slow", http.StatusOK, paymentSpanCounts},
	} {
		id, traceParent := generateTraceParent()
		_, status, err := d.SendPayment(t.Context(), payment.query, traceParent)
		require.NoError(t, err)
		require.Equal(t, payment.status, status)
		trace := d.waitForCompleteTrace(t, id, "exact", payment.spanCounts)
		require.True(t, slices.ContainsFunc(trace.Triggers, func(trigger client.Trigger) bool { return trigger.Name == payment.trigger }), "%+v", trace.Triggers)
		require.NotRegexp(t, `retrace(\.visits|\.records|=)`, string(trace.ResourceSpans))
		d.waitForLog(t, payment.service, "accepted")
	}
	require.Empty(t, d.CardNetworkHeader.Load().Values("Tracestate"))
}

func (d *deployment) waitForLog(t *testing.T, service, text string) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("%s logs %q", service, text), func() bool {
		return strings.Contains(readFile(t, d.Services[service].Process.LogPath), text)
	})
}

func (d *deployment) checkKilledServices(t *testing.T) {
	lateID := d.requirePayment(t, "card=declined&broker_delay_ms=60000", http.StatusPaymentRequired)
	for _, name := range stack.ServiceNames {
		if name == "receipts" { // Its kill could lose the spans of that consumer.
			t.Run("late consumer", func(t *testing.T) { d.waitForCompleteTrace(t, lateID, "exact", paymentSpanCounts) })
		}
		id, traceParent := generateTraceParent()
		var request sync.WaitGroup
		request.Go(func() { _, _, _ = d.SendPayment(t.Context(), name+"_delay_ms=600000", traceParent) }) // The kill fails it.
		d.waitForLog(t, name, "delaying "+id.String())
		time.Sleep(time.Second) // Several export intervals, so that the agent has the earlier requests.
		service := d.Services[name]
		if service.Language != "" {
			waitForVisitStream(t, service.Agent)
		}
		require.NoError(t, syscall.Kill(-service.Process.GetPID(), syscall.SIGKILL))
		<-service.Process.Exited()
		request.Wait()
		d.triggerTrace(t, id)
		require.NoError(t, d.StartService(t.Context(), service))
		expectedEntries := []string{name + " spans_dropped"}
		if name == "checkout" { // The span that would count as the root is absent.
			expectedEntries = slices.Insert(expectedEntries, 0, "checkout parent_not_found")
		}
		t.Run(name, func(t *testing.T) {
			d.waitForTrace(t, id, func(trace *client.Trace) error {
				require.Equal(t, client.StatusIncomplete, trace.Status)
				if actual := removeEntriesOfOtherHosts(trace, name); len(actual) > 0 {
					return fmt.Errorf("expected no entry of another host, actual %q", actual)
				}
				return expectMissing(expectedEntries...)(trace)
			})
		})
	}
}

// removeEntriesOfOtherHosts returns the removed entries of trace.Missing, sorted.
func removeEntriesOfOtherHosts(trace *client.Trace, host string) (removed []string) {
	trace.Missing = slices.DeleteFunc(trace.Missing, func(entry client.Missing) bool {
		if entry.Host != host {
			removed = append(removed, fmt.Sprintf("%s %s confirmed=%t", entry.Host, entry.Reason, entry.Confirmed))
		}
		return entry.Host != host
	})
	slices.Sort(removed)
	return removed
}

func (d *deployment) checkQueueOverflow(t *testing.T, name string) {
	// The start of a visit fills this queue, so it drops all but a few spans.
	d.restartService(t, name, func(service *stack.Service) {
		service.Variables = append(slices.Clone(service.Variables), "RETRACE_MAX_QUEUE_SIZE=1")
	})
	id := d.requirePayment(t, "", http.StatusOK)
	d.triggerTrace(t, id)
	d.waitForTrace(t, id, func(trace *client.Trace) error {
		require.Equal(t, client.StatusIncomplete, trace.Status)
		if !slices.ContainsFunc(trace.Missing, func(entry client.Missing) bool {
			return entry.Host == name && entry.Reason == "spans_dropped" && entry.Confirmed
		}) {
			return fmt.Errorf("expected confirmed spans_dropped on %s, actual %+v", name, trace.Missing)
		}
		return nil
	})
}

func (d *deployment) checkRollingUpgrade(t *testing.T) {
	var isUpgraded atomic.Bool
	var upgrade sync.WaitGroup
	defer upgrade.Wait()
	upgrade.Go(func() {
		defer isUpgraded.Store(true)
		for _, agent := range d.cluster.Agents {
			assert.NoError(t, agent.Upgrade(t.Context()))
		}
	})
	var ids []client.TraceID
	for len(ids) < 10 || !isUpgraded.Load() {
		ids = append(ids, d.requirePayment(t, "card=declined", http.StatusPaymentRequired))
	}
	for _, id := range ids {
		d.waitForCompleteTrace(t, id, "exact", paymentSpanCounts)
	}
}

// checkScaleIn removes the host of the service risk directly after a payment, and moves the service to spareHost.
func (d *deployment) checkScaleIn(t *testing.T) {
	service := d.Services["risk"]
	oldAgent := service.Agent
	lateTriggerID := d.requirePayment(t, "", http.StatusOK)
	earlierID := d.requirePayment(t, "", http.StatusOK)
	oldAgent.Terminate()
	service.Process.Stop() // After SIGTERM, gunicorn would wait for nginx's idle connections until the agent has left.
	d.triggerTrace(t, earlierID)
	service.Agent = d.cluster.Agents[len(stack.ServiceNames)]
	require.NoError(t, d.StartService(t.Context(), service))
	<-oldAgent.Exited()
	d.triggerTrace(t, lateTriggerID)

	d.waitForTrace(t, lateTriggerID, func(trace *client.Trace) error {
		require.Equal(t, client.StatusIncomplete, trace.Status)
		require.True(t, slices.ContainsFunc(trace.Missing, func(entry client.Missing) bool {
			return entry.Host == "risk" && entry.Reason == "unreachable"
		}), "expected the departed host, actual %+v", trace.Missing)
		return nil
	})
	d.waitForCompleteTrace(t, earlierID, "exact", paymentSpanCounts)
	spanCounts := maps.Clone(paymentSpanCounts)
	spanCounts[spareHost] = spanCounts["risk"]
	delete(spanCounts, "risk")
	d.waitForCompleteTrace(t, d.requirePayment(t, "card=declined", http.StatusPaymentRequired), "exact", spanCounts)
}
