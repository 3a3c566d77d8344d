package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	firstAcceptedAt = 1_800_000_000_000_000
	serviceCount    = 20
	hostsPerTrace   = 6
)

// traceGenerator makes seeded revisions whose acceptance times increase on average, with inversions and ties.
type traceGenerator struct {
	source     *rand.ChaCha8
	random     *rand.Rand
	blockBytes int
	traceCount int
}

func newTraceGenerator(blockBytes int) *traceGenerator {
	source := rand.NewChaCha8([32]byte{1})
	return &traceGenerator{source: source, random: rand.New(source), blockBytes: blockBytes}
}

func (g *traceGenerator) generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = g.source.Read(data)
	return data
}

func makePaymentTerm(traceNumber int) model.Terms {
	return model.AppendTerm(nil, model.TermAttribute, fmt.Sprint("payment.id", model.TermSeparator, traceNumber))
}

func (g *traceGenerator) generateTraces(count int) []model.Revision {
	revisions := make([]model.Revision, count)
	for index := range revisions {
		g.traceCount++
		revisions[index] = g.generateNextRevision(model.TraceHeader{
			TraceID:             model.TraceID(g.generateBytes(16)),
			AcceptedAtUnixMicro: firstAcceptedAt + int64(g.traceCount+g.random.IntN(100))/4,
			Terms:               makePaymentTerm(g.traceCount),
		})
	}
	return revisions
}

func (g *traceGenerator) generateNextRevision(header model.TraceHeader) model.Revision {
	header.Revision++
	header.Status, header.ConfirmedLoss = model.Status(1+g.random.IntN(3)), g.random.IntN(5) == 0
	header.StartUnixNano = uint64(header.AcceptedAtUnixMicro) * 1000
	header.EndUnixNano = header.StartUnixNano + g.random.Uint64N(uint64(time.Second))
	header.SpanCount, header.HostCount = header.SpanCount+9, hostsPerTrace
	header.Terms = model.AppendTerm(append(make(model.Terms, 0, 400), header.Terms...), model.TermTrigger, fmt.Sprint("trigger-", g.random.IntN(3)))
	revision := model.Revision{Manifest: g.generateBytes(g.blockBytes / 8)}
	for host := range uint32(hostsPerTrace) {
		service := fmt.Sprint("service-", g.random.IntN(serviceCount))
		header.Terms = model.AppendTerm(header.Terms, model.TermService, service)
		header.Terms = model.AppendTerm(header.Terms, model.TermOperation, service+model.TermSeparator+"POST /charge")
		revision.Data = append(revision.Data, model.HostData{HostIndex: host, Blocks: g.generateBytes(g.blockBytes)})
	}
	revision.Header = header
	return revision
}

// reviseTraces returns the next revision of every third trace.
func (g *traceGenerator) reviseTraces(previous []model.Revision) (revisions []model.Revision) {
	for index := 0; index < len(previous); index += 3 {
		revisions = append(revisions, g.generateNextRevision(previous[index].Header))
	}
	return revisions
}

func listTraceIDs(revisions []model.Revision) []model.TraceID {
	ids := make([]model.TraceID, len(revisions))
	for index := range revisions {
		ids[index] = revisions[index].Header.TraceID
	}
	return ids
}

// requireLookup checks that, for the traces of queried, every running replica returns exactly the revisions in stored.
func (c *testCluster) requireLookup(queried, stored []model.Revision) {
	c.t.Helper()
	expected := make(map[model.TraceID][]model.Revision)
	for _, revision := range stored {
		expected[revision.Header.TraceID] = append(expected[revision.Header.TraceID], revision)
	}
	ids := listTraceIDs(queried)
	for _, replica := range c.listRunningReplicas() {
		actual, err := replica.shard.Lookup(c.t.Context(), ids, true)
		require.NoError(c.t, err)
		for index, id := range ids {
			if !reflect.DeepEqual(actual[index], expected[id]) {
				c.t.Fatalf("%s returned %d revisions of trace %s that differ from the %d expected", replica.name, len(actual[index]), id, len(expected[id]))
			}
		}
	}
}

func (c *testCluster) requireStored(revisions []model.Revision) {
	c.t.Helper()
	c.requireLookup(revisions, revisions)
}

func (c *testCluster) requireAbsent(revisions []model.Revision) {
	c.t.Helper()
	c.requireLookup(revisions, nil)
}
