package block

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// visit is the spans of one trace on one host.
type visit struct {
	sources []otlp.Source
	spans   [][]byte
}

func (v *visit) appendBlock(dst []byte, encoder *Encoder) []byte {
	for index, span := range v.spans {
		encoder.AddSpan(&v.sources[index], span)
	}
	return encoder.AppendBlock(dst)
}

func generateVisits(t testing.TB, payload string, spanCount, spanBytes int) []visit {
	parsed, err := scenario.Parse(fmt.Appendf(nil, "{duration_s: 1, payload: %s, fleet: {hosts: 1}, background: {spans_per_visit: %d, span_bytes: %d}}",
		payload, spanCount, spanBytes), nil)
	require.NoError(t, err)
	generator, visits := workload.New(parsed), make([]visit, 509)
	background, encoder := generator.NewBackground(0), generator.NewSpanEncoder(time.Unix(1_800_000_000, 0))
	for index := range visits {
		start := time.Duration(index) * 100_003
		drawn := background.DrawVisit(start, start+10*time.Millisecond)
		for spanIndex := range drawn.SpanCount {
			span, _ := encoder.EncodeSpan(&drawn, spanIndex)
			visits[index].spans = append(visits[index].spans, slices.Clone(span))
		}
		visits[index].sources = slices.Repeat([]otlp.Source{*otlptest.NewSource("service-0")}, spanCount)
	}
	return visits
}

// readSample returns the spans of a request from a stock SDK as one visit.
func readSample(t testing.TB, name string) []visit {
	request, err := os.ReadFile("../../../testdata/otlp-samples/" + name + ".pb")
	require.NoError(t, err)
	var sample visit
	require.NoError(t, otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) {
		sample.sources = append(sample.sources, otlp.Source{Resource: slices.Clone(source.Resource), Scope: slices.Clone(source.Scope)})
		sample.spans = append(sample.spans, span)
	}))
	return []visit{sample}
}

func loadInputs(t testing.TB) map[string][]visit {
	return map[string][]visit{
		"full_size": generateVisits(t, "attributes", 10, 500), "storm": generateVisits(t, "random", 2, 112),
		"go_client": readSample(t, "go-client"), "go_server": readSample(t, "go-server"), "node_server": readSample(t, "node-server"),
	}
}

// BenchmarkBlock encodes and decodes the block of one visit.
func BenchmarkBlock(b *testing.B) {
	inputs := loadInputs(b)
	for _, name := range slices.Sorted(maps.Keys(inputs)) {
		visits, encoder, decoder := inputs[name], new(Encoder), new(Decoder)
		blocks := make([][]byte, len(visits))
		for index := range visits {
			blocks[index] = visits[index].appendBlock(nil, encoder)
		}
		b.Run(name+"/encode", func(b *testing.B) {
			var encoded []byte
			for index := 0; b.Loop(); index++ {
				encoded = visits[index%len(visits)].appendBlock(encoded[:0], encoder)
			}
			b.ReportMetric(float64(len(slices.Concat(blocks...))/len(blocks)), "bytes")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if err := decoder.ForEachSpan(blocks[index%len(blocks)], func(*otlp.Source, []byte) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
