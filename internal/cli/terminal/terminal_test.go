package terminal

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

func formatSpan(name string, id, parentID, kind int, start, end uint64) string {
	return fmt.Sprintf(`{"name":"%s","spanId":"%016x","parentSpanId":"%016x","kind":%d,"startTimeUnixNano":"%d","endTimeUnixNano":"%d"}`,
		name, id, parentID, kind, start, end)
}

func printSpans(t *testing.T, trace client.Trace, spans ...string) string {
	trace.ResourceSpans = []byte(`[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"web"}}]},"scopeSpans":[{"spans":[` +
		strings.Join(spans, ",") + `]}]}]`)
	var output strings.Builder
	if err := PrintTrace(&output, &trace); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestWaterfallListsEverySpanOnce(t *testing.T) {
	trace := client.Trace{
		TraceID: client.TraceID{15: 1}, Status: "incomplete", Evidence: "inferred", SpanHosts: []client.SpanRun{{Host: "b", SpanCount: 2}, {Host: "a", SpanCount: 4}},
		Missing: []client.Missing{{Host: "agent-3", Reason: "evicted", Confirmed: true, Detail: "1 of 2 spans overwritten"}},
	}
	actual := printSpans(t, trace,
		formatSpan("child", 2, 1, 1, 116, 124), formatSpan("server", 1, 0, 2, 108, 128), formatSpan("client", 1, 0, 3, 100, 132),
		formatSpan("own parent", 4, 4, 1, 102, 101), formatSpan("orphan", 3, 9, 1, 132, 132), formatSpan("no time", 5, 3, 1, 0, 0))
	const expected = `Trace   00000000000000000000000000000001
Status  incomplete (evidence: inferred, spans: 6, hosts: 0)

MISSING HOST  REASON   LOSS       SPAN  DESTINATION  DETAIL
agent-3       evicted  confirmed  -     -            1 of 2 spans overwritten

HOST  SERVICE  SPAN        DURATION  0                           32ns
a     web      client      32ns      ████████████████████████████████
b     web        server    20ns      ········████████████████████····
b     web          child   8ns       ················████████········
a     web      own parent  0s        ··█·····························
a     web      orphan      0s        ·······························█
a     web        no time   0s        █·······························
`
	if actual != expected {
		t.Fatalf("output is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestUserTextCannotControlTheTerminal(t *testing.T) {
	const text, expected = "é\x1b[2J\u009b\u202e\n", `é\x1b[2J\u009b\u202e\n`
	var output strings.Builder
	output.WriteString(printSpans(t, client.Trace{Triggers: []client.Trigger{{Name: text}}}, formatSpan(`é\u001b[2J\u009b\u202e\n`, 1, 0, 1, 0, 1)))
	if err := PrintPage(&output, client.Page{Traces: []client.Summary{{RootName: text}}}); err != nil {
		t.Fatal(err)
	}
	if err := PrintStatus(&output, model.ClusterStatus{Hosts: []model.AgentStatus{{Services: []string{text}}}}); err != nil {
		t.Fatal(err)
	}
	if actual := output.String(); strings.Count(actual, expected) != 4 || strings.ContainsAny(actual, "\x1b\u009b\u202e") {
		t.Fatalf("output is %q, expected %q four times", actual, expected)
	}
}

func FuzzBarsHaveAFixedWidth(f *testing.F) {
	f.Add(uint64(0), uint64(1<<64-1), uint64(1<<63), uint64(5))
	f.Fuzz(func(t *testing.T, firstStart, firstEnd, secondStart, secondEnd uint64) {
		output := printSpans(t, client.Trace{}, formatSpan("a", 1, 0, 1, firstStart, firstEnd), formatSpan("b", 2, 1, 1, secondStart, secondEnd))
		if actual := strings.Count(output, "█") + strings.Count(output, "·"); actual != 2*barWidth {
			t.Fatalf("bars have %d columns, expected %d", actual, 2*barWidth)
		}
	})
}
