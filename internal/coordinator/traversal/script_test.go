package traversal_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/dalmora-pay/retrace/internal/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// TestScripts runs the files in testdata; -rewrite updates their expected output. The directive "start" creates a
// cluster with the hosts a, b, c, d and e, of which d and e run the same service. The directive "continue" keeps it.
// Each input line is one step, "VERB [HOST] [KEY[=VALUE]]..."; see applyClusterStep, applyHostStep and applyRecordStep.
// The output lists the committed revisions with their times.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "start" {
				s = newScript()
			}
			s.output.Reset()
			for line := range strings.Lines(data.Input) {
				step := parseStep(t, line)
				host := s.findHost(model.HashHostName(step.subject))
				if !s.applyClusterStep(step) && !applyHostStep(host, step) && !s.applyRecordStep(host, step) {
					t.Fatalf("%s: unknown verb in %q", data.Pos, line)
				}
			}
			if len(s.violations) > 0 {
				t.Errorf("%s: %q", data.Pos, s.violations)
			}
			stats := s.engine.GetStats()
			fmt.Fprintf(&s.output, "active=%d pins=%d", stats.ActiveTraces, s.countPins())
			if data.HasArg("backlog") {
				fmt.Fprintf(&s.output, " backlog=%d", stats.AwaitingTraces)
			}
			if data.HasArg("counters") {
				fmt.Fprintf(&s.output, " requests=%d fetches=%d fingerprints=%d loads=%d",
					stats.PinRequests, stats.Fetches, stats.BroadcastFingerprints, s.loadCount)
			}
			return s.output.String()
		})
	})
}

type script struct {
	*simulatedCluster
	id         model.TraceID
	lastSpanID uint64
	openVisits map[string]func()
	output     strings.Builder
}

func newScript() *script {
	s := &script{simulatedCluster: newSimulatedCluster(0), id: model.TraceID{1}, lastSpanID: 1000, openVisits: map[string]func(){}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		s.addHost(name, "service-"+min(name, "d"))
	}
	s.onCommit = func(_ model.TraceID, trace *committedTrace) {
		fmt.Fprintf(&s.output, "%.1fs %s\n", s.now.Seconds(), describeRevision(trace))
	}
	return s
}

func describeRevision(trace *committedTrace) string {
	stored := &trace.manifest
	var text strings.Builder
	fmt.Fprintf(&text, "revision=%d %v %s triggers=%d spans=%d", len(trace.revisions), stored.Status, stored.Evidence,
		len(stored.Triggers), len(trace.spanHosts))
	for _, host := range stored.Hosts {
		fmt.Fprintf(&text, " %s:%d", host.Name, host.SpanCount)
	}
	if stored.Broadcast {
		text.WriteString(" broadcast")
	}
	for _, missing := range stored.Missing {
		fmt.Fprintf(&text, "\n  missing %s %s confirmed=%v: %s", missing.Host, missing.Reason, missing.Confirmed, missing.Detail)
	}
	for _, warning := range stored.Warnings {
		fmt.Fprintf(&text, "\n  warning %s %s%s", warning.Kind, warning.Host, strings.TrimLeft(fmt.Sprintf("%x", warning.SpanID), "0"))
	}
	return text.String()
}

type scriptStep struct {
	t             *testing.T
	verb, subject string
	arguments     map[string]string
}

func parseStep(t *testing.T, line string) scriptStep {
	fields := append(strings.Fields(line), "")
	step := scriptStep{t: t, verb: fields[0], subject: fields[1], arguments: make(map[string]string)}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		step.arguments[key] = value
	}
	return step
}

func (s scriptStep) getNumber(key string) uint64 {
	number, err := strconv.ParseUint("0"+s.arguments[key], 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return number
}

func (s scriptStep) getDuration() time.Duration {
	duration, err := time.ParseDuration(s.subject)
	if err != nil {
		s.t.Fatal(err)
	}
	return duration
}

func (s scriptStep) getHostKey(key string) model.HostKey {
	if s.arguments[key] == "" {
		return 0
	}
	return model.HashHostName(s.arguments[key])
}

// combineFlags returns the union of the flags whose names are arguments of the step.
func combineFlags[Flags ~uint8 | ~uint16 | ~int32](step scriptStep, names map[string]Flags) Flags {
	var flags Flags
	for name := range step.arguments {
		flags |= names[name]
	}
	return flags
}

func (s *script) applyClusterStep(step scriptStep) bool {
	switch step.verb {
	case "wait":
		s.runFor(step.getDuration())
	case "pause-leader":
		s.pauseLeader(step.getDuration())
	case "set-max-delay":
		s.maxDelay = step.getDuration()
	case "set-loss":
		s.lossProbability = float64(step.getNumber("percent")) / 100
	case "wait-for-store":
		for count := s.storeCount; s.storeCount == count; {
			s.runFor(time.Millisecond)
		}
	case "decommission":
		s.hosts = slices.DeleteFunc(s.hosts, func(host *simulatedHost) bool { return host.Name == step.subject })
	case "failover":
		clockLag := time.Duration(step.getNumber("clock-lag-s")) * time.Second
		s.options.GetWallTime = func() time.Time { return time.Unix(0, int64(s.now-clockLag)) }
		s.electLeader()
	case "set-budget":
		s.budget = int64(step.getNumber("bytes"))
		s.engine.SetDataBudget(s.budget)
	case "set-size-cap":
		s.options.MaxTraceBytes = step.getNumber("bytes")
		s.electLeader()
	case "select-trace":
		s.id = model.TraceID{byte(step.getNumber("id"))}
	case "trigger":
		s.commitTrigger(s.id, model.Trigger{Name: "slow", Host: step.subject, FromCoordinator: step.subject == "coordinator"})
	default:
		return false
	}
	return true
}

func applyHostStep(host *simulatedHost, step scriptStep) bool {
	switch step.verb {
	case "connect", "disconnect":
		host.setConnected(step.verb == "connect")
	case "drop-inbound":
		host.dropsRequests = true
	case "drop-all":
		host.dropsRequests, host.dropsHeartbeats = true, true
	case "delay-messages":
		host.extraDelay = time.Duration(step.getNumber("ms")) * time.Millisecond
	case "evict-spans":
		host.evictSpans()
	case "evict-summaries":
		host.evictSummaries()
		host.horizon -= time.Duration(step.getNumber("older-than-ms")) * time.Millisecond
	case "lose-buffer":
		host.loseBuffer()
	case "start-first-incarnation":
		host.Incarnation = 0
		host.loseBuffer()
	case "lose-input":
		_, isOTLPOnly := step.arguments["otlp"]
		host.addLoss(model.LossInterval{Reason: model.ReasonSpansDropped, OTLPOnly: isOTLPOnly})
	default:
		return false
	}
	return true
}

func (s *script) applyRecordStep(host *simulatedHost, step scriptStep) bool {
	switch step.verb {
	case "visit", "start-visit":
		s.openVisits[host.Name] = host.startVisit(s.id, model.Visit{
			CallID: model.CallID(step.getNumber("call")), Caller: step.getHostKey("from"),
			Flags: combineFlags(step, map[string]model.VisitFlags{
				"root": model.VisitRoot, "remote-parent": model.VisitRemoteParent, "continuation": model.VisitContinuation,
			}),
		})
		s.addExactSpans(host, step)
		if step.verb == "visit" {
			s.openVisits[host.Name]()
		}
	case "end-visit":
		s.addExactSpans(host, step)
		s.openVisits[host.Name]()
	case "call":
		host.addCall(s.id, model.Call{
			ID: model.CallID(step.getNumber("id")), Callee: step.getHostKey("to"),
			Flags: combineFlags(step, map[string]model.CallFlags{
				"direct": model.CallDirect, "no-callee": model.CallNoCallee, "awaiting": model.CallAwaitingResult,
			}),
		})
	case "otlp":
		span := simulatedSpan{id: step.getNumber("id"), parent: step.getNumber("parent")}
		span.age = time.Duration(step.getNumber("age-ms")) * time.Millisecond
		span.kind = combineFlags(step, map[string]otlp.SpanKind{"client": otlp.SpanKindClient})
		if call := step.getNumber("call"); call != 0 {
			span.traceState = "retrace=" + breadcrumb.Exact{CallID: model.CallID(call)}.String() + ",vendor=1"
		}
		host.addSpan(s.id, span, model.ReportHintSpans)
	case "set-flag":
		host.record(s.id, func(summary *simulatedSummary) {
			summary.flags |= combineFlags(step, map[string]model.ReportFlags{
				"dropped": model.ReportRecordsDropped, "pin-capacity": model.ReportPinCapacity,
				"producer": model.ReportProducerSpan, "truncated": model.ReportSummaryTruncated,
			})
		})
	default:
		return false
	}
	return true
}

func (s *script) addExactSpans(host *simulatedHost, step scriptStep) {
	for range max(step.getNumber("spans"), 1) {
		s.lastSpanID++
		host.addSpan(s.id, simulatedSpan{id: s.lastSpanID, padding: int(step.getNumber("bytes"))}, 0)
	}
}
