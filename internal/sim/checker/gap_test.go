package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// removeSpans removes the spans at indexes, and lists every host of the trace, which accounts for any loss. Visit v has the
// spans 2v and 2v + 1, of which the second is its last. With client spans, that of the call to visit v is 7 + v.
func (trace *storedTrace) removeSpans(indexes ...int) {
	for _, index := range slices.Backward(indexes) {
		trace.spans = slices.Delete(trace.spans, index, index+1)
	}
	trace.Status = client.StatusIncomplete
	for _, host := range trace.Hosts {
		trace.Missing = append(trace.Missing, client.Missing{Host: host.Host, Reason: "unreachable"})
	}
}

func TestGapMustFollowFromTheStoredRecords(t *testing.T) {
	stock, stockWithClientSpans := []string{"ingest=otlp"}, []string{"ingest=otlp", "client_spans=true"}
	redelivered := []string{"ingest=queue_plugin", "fleet={hosts: 64, services: 1}", "classes.0.hosts=2", "classes.0.proxy_probability=1", "classes.0.redelivery_probability=1"}
	for _, test := range []struct {
		name         string
		overrides    []string
		removed      []int
		isDetectable bool
	}{
		{"no span", stock, []int{0, 1, 2, 3, 4, 5, 6, 7}, true},
		{"last span of a visit", stock, []int{7}, true},
		{"inner span of a counted visit", nil, []int{6}, true},
		{"inner span of a queue plug-in", []string{"ingest=queue_plugin"}, []int{6}, true},
		{"inner span of a stock SDK", stock, []int{6}, false},
		{"root", stock, []int{0, 1}, true},
		{"leaf behind a call record", nil, []int{6, 7}, true},
		{"leaf behind an unrecorded call", []string{"classes.0.unrecorded_probability=1"}, []int{6, 7}, false},
		{"leaf behind a stock SDK", stock, []int{6, 7}, false},
		{"leaf behind a client span", stockWithClientSpans, []int{6, 7}, true},
		{"client span of a stored callee", stockWithClientSpans, []int{10}, true},
		{"leaf and its client span", stockWithClientSpans, []int{6, 7, 10}, false},
		{"one of two deliveries", redelivered, []int{2, 3}, false},
		{"both deliveries", redelivered, []int{2, 3, 4, 5}, true},
		{"the delivery that a response names", redelivered[1:], []int{2, 3}, true},
		{"the delivery that no response names", redelivered[1:], []int{4, 5}, false},
	} {
		for _, gap := range []string{client.GapNone, client.GapSuspected, ""} {
			t.Run(test.name+", gap "+gap, func(t *testing.T) {
				store := newFakeStore(t, test.overrides...)
				store.traces[0].Gap = gap
				store.traces[0].removeSpans(test.removed...)
				var expected int64
				if test.isDetectable && gap == client.GapNone {
					expected = 1
				}
				actual := store.checkRequests(t, 1)
				require.Equal(t, expected, actual.Violations[violationUndetectedGap].Count)
				require.Equal(t, expected, actual.Triggers["slow"].Violations)
				require.Zero(t, actual.Triggers["slow"].NoGap)
			})
		}
	}
}

func TestGapOfAWholeTrace(t *testing.T) {
	store := newFakeStore(t)
	for index, gap := range []string{client.GapNone, client.GapSuspected, client.GapConfirmed} {
		store.traces[index].Gap = gap
		store.traces[index].removeSpans()
	}
	store.traces[3].Gap = client.GapSuspected
	store.traces[4].Gap = client.GapNone
	actual := store.checkRequests(t, 1)
	require.Equal(t, store.traces[2].TraceID, actual.Violations[violationWronglyConfirmed].Samples[0].TraceID)
	require.Equal(t, store.traces[3].TraceID, actual.Violations[violationInvalidStatus].Samples[0].TraceID)
	require.Equal(t, store.traces[1].TraceID, actual.WholeGapReasons["unreachable"].Samples[0].TraceID)
	counts := actual.Triggers["slow"].Counts
	require.Equal(t, []int64{2, 2, counts.Complete}, []int64{counts.Violations, counts.NoGap, counts.Counted})

	store.faults = []report.Fault{{Action: scenario.ActionCrash, Agent: true, Nodes: store.workload.HostNames[:1], StartS: -1, EndS: -1}}
	require.Equal(t, counts.Complete+1, store.checkRequests(t, 1).Triggers["slow"].Counted, "a trace with no gap counts while a host is dead")
}
