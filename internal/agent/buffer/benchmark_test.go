package buffer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

// traffic replays visits of the simulator under fresh trace IDs, with many visits in progress at once.
type traffic struct {
	*fixture
	visits [][][]byte
	// spanStride is the number of visits that start between two spans of one visit.
	spanStride    uint64
	visitInterval time.Duration
	nextVisit     uint64
	ids           []model.TraceID
}

type trafficShape struct {
	payload                  string
	spansPerVisit, spanBytes int
	visitsPerSecond          int
}

func newTraffic(b *testing.B, shape trafficShape, sizeBytes int64, compression Compression) *traffic {
	const visitDuration = 100 * time.Millisecond
	if _, err := os.Stat("/dev/shm"); err == nil {
		b.Setenv("TMPDIR", "/dev/shm")
	}
	load := &traffic{
		fixture:       newFixture(b, func(o *Options) { o.SizeBytes, o.Compression = sizeBytes, compression }),
		visitInterval: time.Second / time.Duration(shape.visitsPerSecond), nextVisit: 1 << 20,
	}
	load.spanStride = uint64(visitDuration/load.visitInterval) / uint64(shape.spansPerVisit)
	parsed, err := scenario.Parse(fmt.Appendf(nil, "{duration_s: 1, payload: %s, fleet: {hosts: 1}, background: {spans_per_visit: %d, span_bytes: %d}}",
		shape.payload, shape.spansPerVisit, shape.spanBytes), nil)
	require.NoError(b, err)
	generator := workload.New(parsed)
	background, encoder := generator.NewBackground(0), generator.NewSpanEncoder(time.Unix(1_800_000_000, 0))
	for index := range 509 {
		start := time.Duration(index) * 100_003
		visit, spans := background.DrawVisit(start, start+visitDuration), [][]byte(nil)
		for spanIndex := range visit.SpanCount {
			span, _ := encoder.EncodeSpan(&visit, spanIndex)
			spans = append(spans, slices.Clone(span))
		}
		load.visits = append(load.visits, spans)
	}
	for load.ring.GetEvictionTime() == 0 {
		load.writeStep()
	}
	return load
}

// stepsPerBatch makes a batch about as large as a chunk of a producer queue.
const stepsPerBatch = 8

// prefetchBatch does what the agent does for a chunk: it has the input in the CPU cache, and announces the traces.
func (load *traffic) prefetchBatch() {
	load.ids = load.ids[:0]
	for step := range uint64(stepsPerBatch) {
		number := load.nextVisit + step
		load.ids = append(load.ids, makeTraceID(number))
		for index := range load.visits[0] {
			number -= load.spanStride
			load.ids = append(load.ids, makeTraceID(number))
			prefetch.LoadSlice(load.visits[number%uint64(len(load.visits))][index])
		}
	}
	load.PrefetchForIngest(load.ids)
}

// writeStep writes one visit's worth of records, each for another visit, and returns the number of the visit that ended.
func (load *traffic) writeStep() (number uint64) {
	if load.nextVisit++; load.nextVisit%stepsPerBatch == 0 {
		load.advanceTime(stepsPerBatch * load.visitInterval)
		load.prefetchBatch()
	}
	number = load.nextVisit
	load.startVisit(makeTraceID(number), number)
	for index := range load.visits[0] {
		number -= load.spanStride
		id, span := makeTraceID(number), load.visits[number%uint64(len(load.visits))][index]
		copy(span[2:], id[:])
		load.AddSpan(load.source, id, span, model.InputLibrary)
	}
	load.endVisit(makeTraceID(number), number, len(load.visits[0]), 0)
	return number
}

func forEachCompression(b *testing.B, name string, run func(*testing.B, Compression)) {
	for _, compression := range []Compression{ring.CompressionDelayed, ring.CompressionImmediate, ring.CompressionNone} {
		b.Run(name+"/"+compression.String(), func(b *testing.B) { run(b, compression) })
	}
}

// BenchmarkIngest writes 50 MB/s into a full 1 GB buffer. One operation is a visit of 10 spans.
func BenchmarkIngest(b *testing.B) {
	for _, payload := range []string{"attributes", "random"} {
		forEachCompression(b, payload, func(b *testing.B, compression Compression) {
			load := newTraffic(b, trafficShape{payload, 10, 500, 10_000}, 1e9, compression)
			b.ReportAllocs()
			for b.Loop() {
				load.writeStep()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(10*b.N), "ns/span")
			b.ReportMetric(load.GetStatus().SpanHistory.Seconds(), "history_s")
		})
	}
}

// BenchmarkPin measures pin, report and final release of visits that ended some time ago, amid ingest.
func BenchmarkPin(b *testing.B) {
	for _, test := range []struct {
		name      string
		shape     trafficShape
		sizeBytes int64
		age       time.Duration
	}{
		{"small_20ms", trafficShape{"random", 2, 112, 80_000}, 64e6, 20 * time.Millisecond},
		{"small_500ms", trafficShape{"random", 2, 112, 80_000}, 64e6, 500 * time.Millisecond},
		{"5KB_20ms", trafficShape{"attributes", 10, 500, 4000}, 64e6, 20 * time.Millisecond},
		{"5KB_500ms", trafficShape{"attributes", 10, 500, 4000}, 64e6, 500 * time.Millisecond},
	} {
		forEachCompression(b, test.name, func(b *testing.B, compression Compression) {
			const batchSize, visitsPerPin = 16, 8
			load := newTraffic(b, test.shape, test.sizeBytes, compression)
			var pinTime time.Duration
			b.ReportAllocs()
			for b.Loop() {
				var ended uint64
				for range batchSize * visitsPerPin {
					ended = load.writeStep()
				}
				start := time.Now()
				var releases [batchSize]model.Release
				var ids [batchSize]model.TraceID
				for index := range uint64(batchSize) {
					ids[index] = makeTraceID(ended - uint64(test.age/load.visitInterval) - index*7%batchSize*visitsPerPin)
				}
				load.PrefetchForPins(ids[:])
				for index, id := range ids {
					report := load.Pin(&model.PinRequest{TraceID: id, Credit: unlimitedCredit})
					if len(report.Data) == 0 {
						b.Fatalf("report has no data: %+v", report)
					}
					releases[index] = model.Release{TraceID: id, PinID: report.PinID, Version: report.Version, Final: true}
				}
				for index := range releases {
					load.Release(&releases[index])
				}
				pinTime += time.Since(start)
			}
			b.ReportMetric(float64(pinTime)/float64(b.N*batchSize), "ns/pin")
		})
	}
}

// BenchmarkHotHost is a host that triggers each of its 100,000 small visits per second. One operation is 500 of them. The feed
// follows after 100 ms, and the answer and the release after 400 ms.
func BenchmarkHotHost(b *testing.B) {
	const batchSize, feedDelay, releaseDelay = 500, 20, 80
	load := newTraffic(b, trafficShape{"random", 2, 160, 100_000}, 128e6, ring.CompressionDelayed)
	var (
		ids      [releaseDelay][batchSize]model.TraceID
		releases [releaseDelay][]model.Release
		feed     = model.Feed{Credit: unlimitedCredit}
		ack      model.FeedAck
	)
	forEachTrace := func(batch []model.TraceID, visit func(index int)) {
		for index := range batch {
			if index%keyBatchSize == 0 {
				load.PrefetchForPins(batch[index:min(index+keyBatchSize, len(batch))])
			}
			visit(index)
		}
	}
	step := 0
	runStep := func() {
		step++
		batch := ids[step%releaseDelay][:]
		forEachTrace(batch, func(index int) { load.ResolveProvisional(batch[index], model.OutcomeAccepted) })
		due := releases[step%releaseDelay]
		forEachTrace(batch[:len(due)], func(index int) { load.Release(&due[index]) })
		for index := range batch {
			batch[index] = makeTraceID(load.writeStep())
		}
		forEachTrace(batch, func(index int) { load.PinProvisional(batch[index]) })

		matched := (step + releaseDelay - feedDelay) % releaseDelay
		feed.From, feed.To, feed.Keys, releases[matched] = feed.To, feed.To+1, feed.Keys[:0], releases[matched][:0]
		for _, id := range &ids[matched] {
			feed.Keys = feed.Keys.Append(id.FeedKey())
		}
		send := func(report *model.Report) {
			releases[matched] = append(releases[matched], model.Release{
				TraceID: report.TraceID, TriggerIndex: report.TriggerIndex, PinID: report.PinID, Version: report.Version, Final: true,
			})
		}
		load.HandleFeed(&feed, send, &ack)
		load.FlushReports(func(*model.Report) {})
	}
	for range 5 * releaseDelay {
		runStep()
	}
	for b.Loop() {
		runStep()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/trigger")
	b.ReportMetric(float64(load.GetStatus().PinCount), "pins")
}

// BenchmarkFeed handles batches of triggers that no buffer holds. The 64 MB buffers take turns, as on a machine with many
// agents, so that each batch finds a cold CPU cache.
func BenchmarkFeed(b *testing.B) {
	for name, sizes := range map[string][]int64{"1GB": {1e9}, "64MB": slices.Repeat([]int64{64e6}, 16)} {
		b.Run(name, func(b *testing.B) {
			var loads []*traffic
			for _, sizeBytes := range sizes {
				loads = append(loads, newTraffic(b, trafficShape{"attributes", 10, 500, 10_000}, sizeBytes, ring.CompressionDelayed))
			}
			const keyCount = 500
			feed, ack, random := new(model.Feed), new(model.FeedAck), rand.NewPCG(1, 2)
			for index := 0; b.Loop(); index++ {
				for feed.Keys = feed.Keys[:0]; feed.Keys.Len() < keyCount; {
					feed.Keys = feed.Keys.Append(model.FeedKey(random.Uint64() >> 24))
				}
				loads[index%len(loads)].HandleFeed(feed, func(*model.Report) {}, ack)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
		})
	}
}

// BenchmarkRecovery reopens a full 1 GB buffer.
func BenchmarkRecovery(b *testing.B) {
	load := newTraffic(b, trafficShape{"attributes", 10, 500, 10_000}, 1e9, ring.CompressionDelayed)
	incarnation := load.Incarnation()
	for b.Loop() {
		load.restartBuffer()
	}
	requireEqual(b, "incarnation", incarnation, load.Incarnation())
}
