package assembly

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// buildData encodes spans that all have the same span ID.
func buildData(hostIndex uint32, service string, names ...string) model.HostData {
	var encoder block.Encoder
	for _, name := range names {
		encoder.AddSpan(otlptest.NewSource(service), otlptest.Marshal(otlptest.NewSpan(1, name)))
	}
	return model.HostData{HostIndex: hostIndex, Blocks: encoder.AppendBlock(nil)}
}

func buildRevision(number uint32, hostNames []string, data ...model.HostData) model.Revision {
	description := manifest.Manifest{
		Status: model.StatusIncomplete, Evidence: manifest.EvidenceExact, StoredAtUnixMicro: 5,
		Triggers: []model.Trigger{{Name: "slow", Host: "a"}},
		Gaps:     []manifest.Missing{{Host: "z", Reason: model.ReasonUnreachable}},
	}
	for _, name := range hostNames {
		description.Hosts = append(description.Hosts, manifest.Host{Name: name})
	}
	return model.Revision{Header: model.TraceHeader{Revision: number}, Manifest: description.Append(nil), Data: data}
}

func TestOnlyEqualSpansAreRemoved(t *testing.T) {
	stored := model.StoredTrace{Revisions: []model.Revision{
		buildRevision(1, []string{"a", "c"}, buildData(0, "web", "x", "x", "y"), buildData(1, "cache", "w")),
		buildRevision(2, []string{"b", "a"}, buildData(1, "web", "y", "z"), buildData(0, "ledger", "x")),
	}}
	var assembler Assembler
	for range 2 { // The second pass shows that no state remains from the first.
		trace, err := assembler.Assemble(model.TraceID{1}, stored)
		if err != nil {
			t.Fatal(err)
		}
		actual := []string{fmt.Sprint(trace.Status, trace.Revision)}
		for _, host := range trace.Hosts {
			actual = append(actual, fmt.Sprint(host.Host, "=", host.SpanCount))
		}
		err = otlp.ScanRequest(trace.Protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
			var fields otlp.SpanFields
			if otlp.ScanSpan(span, &fields) == nil {
				actual = append(actual, fmt.Sprintf("%s/%s", otlp.GetServiceName(source), fields.Name))
			}
		})
		expected := []string{"incomplete2", "b=1", "a=3", "c=1", "web/x", "web/y", "cache/w", "web/z", "ledger/x"}
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("got %q, %v; expected %q", actual, err, expected)
		}
	}
}

func TestTraceListsItsPendingTriggers(t *testing.T) {
	trace, err := new(Assembler).Assemble(model.TraceID{1}, model.StoredTrace{
		Revisions: []model.Revision{buildRevision(1, nil)},
		Pending:   []model.Trigger{{Name: "slow", Host: "a"}, {Host: "reopened"}, {Name: "error", Host: "b"}},
	})
	if err != nil || len(trace.Triggers) != 2 {
		t.Fatalf("got %+v, %v; expected the triggers slow and error", trace, err)
	}
}

func TestIndependentRevisionKeepsEarlierTriggersAndRaisesTheNumber(t *testing.T) {
	independent := manifest.Manifest{Status: model.StatusComplete, Evidence: manifest.EvidenceExact, Triggers: []model.Trigger{{Name: "error", Host: "b"}}}
	trace, err := new(Assembler).Assemble(model.TraceID{1}, model.StoredTrace{Revisions: []model.Revision{
		buildRevision(1, nil), buildRevision(2, nil), {Header: model.TraceHeader{Revision: 1}, Manifest: independent.Append(nil)},
	}})
	if err != nil || trace.Revision != 3 || len(trace.Triggers) != 2 || trace.Status != client.StatusComplete {
		t.Fatalf("got %+v, %v; expected the complete revision 3 with the triggers slow and error", trace, err)
	}
}

func TestDamagedRevisionIsAnErrorAndNotAPartialTrace(t *testing.T) {
	truncated := buildData(0, "web", "x")
	truncated.Blocks = truncated.Blocks[:len(truncated.Blocks)-1]
	for name, revision := range map[string]model.Revision{
		"manifest":   {Manifest: []byte{1}},
		"host index": buildRevision(1, []string{"a"}, buildData(1, "web", "x")),
		"block":      buildRevision(1, []string{"a"}, truncated),
	} {
		if trace, err := new(Assembler).Assemble(model.TraceID{1}, model.StoredTrace{Revisions: []model.Revision{revision}}); err == nil {
			t.Errorf("a damaged %s gave %+v", name, trace)
		}
	}
}

func TestFirstFinishedAtIsTheEndOfTheLastCollection(t *testing.T) {
	var stored model.StoredTrace
	for index, status := range []model.Status{model.StatusIncomplete, model.StatusCollecting, model.StatusIncomplete, model.StatusComplete} {
		description := manifest.Manifest{Status: status, Evidence: manifest.EvidenceExact, StoredAtUnixMicro: int64(index + 1)}
		stored.Revisions = append(stored.Revisions, model.Revision{Manifest: description.Append(nil)})
	}
	trace, err := new(Assembler).Assemble(model.TraceID{1}, stored)
	if err != nil || trace.FirstFinishedAt.UnixMicro() != 3 || trace.FinishedAt.UnixMicro() != 4 {
		t.Fatalf("got %+v, %v; expected first_finished_at=3 and finished_at=4", trace, err)
	}
}
