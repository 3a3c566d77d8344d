package export

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// testSource is a shard whose log has one segment for each finished revision.
type testSource struct {
	histories map[model.TraceID][]model.Revision
	finished  [][]model.Revision
	resource  []byte
	spanCount uint64

	deleted  sync.Map
	position atomic.Int64
	coverage atomic.Pointer[coverage.Log]
	// pendingSince is status.State.PendingSince of every trace, or zero if none is pending.
	pendingSince atomic.Int64
	refusals     atomic.Pointer[catalog.Refusals]
}

func newTestSource() *testSource {
	return &testSource{histories: make(map[model.TraceID][]model.Revision),
		resource: encodeResource(newAttribute("service.name", "checkout"))}
}

// addRevision appends a revision with one span for each name. An incomplete one lacks the host agent-9.
func (s *testSource) addRevision(id model.TraceID, status model.Status, spanNames ...string) {
	const nameField = 5
	var encoder block.Encoder
	var blocks []byte
	for _, name := range spanNames {
		s.spanCount++
		span := encodeMessage(&tracepb.Span{TraceId: id[:], SpanId: binary.BigEndian.AppendUint64(nil, s.spanCount)})
		span = protowire.AppendString(protowire.AppendTag(span, nameField, protowire.BytesType), name)
		encoder.AddSpan(&otlp.Source{Resource: s.resource}, span)
		blocks = encoder.AppendBlock(blocks)
	}
	described := manifest.Manifest{Status: status, Evidence: manifest.EvidenceExact,
		Triggers: []model.Trigger{{Name: "slow", Host: "agent-0"}}, Hosts: []manifest.Host{{Name: "agent-0"}}}
	if status == model.StatusIncomplete {
		described.Gaps = []manifest.Missing{{Host: "agent-9", Reason: model.ReasonEvicted, Confirmed: true}}
	}
	s.histories[id] = append(s.histories[id], model.Revision{
		Header:   model.TraceHeader{TraceID: id, Revision: uint32(len(s.histories[id]) + 1), Status: status, SpanCount: uint32(len(spanNames))},
		Manifest: described.Append(nil), Data: []model.HostData{{Blocks: blocks}},
	})
	if status != model.StatusCollecting {
		s.finished = append(s.finished, s.histories[id])
	}
}

func (s *testSource) IsLeading() bool { return true }

func (s *testSource) IsDeleted(id model.TraceID) bool {
	_, found := s.deleted.Load(id)
	return found
}

func (s *testSource) GetExportPosition() int64 { return s.position.Load() }

func (s *testSource) CommitExportPosition(_ context.Context, position int64) error {
	s.position.Store(position)
	return nil
}

func (s *testSource) GetCoverage() *coverage.Log { return cmp.Or(s.coverage.Load(), new(coverage.Log)) }

func (s *testSource) getState() status.State {
	state := status.State{Log: s.GetCoverage(), PendingSince: time.Duration(s.pendingSince.Load())}
	if state.PendingSince > 0 {
		state.Triggers = []model.Trigger{{}}
	}
	return state
}

func (s *testSource) ListFinished(_ context.Context, position int64) ([]model.TraceID, catalog.Extent, error) {
	if position == int64(len(s.finished)) {
		return nil, catalog.Extent{Start: position, End: position}, nil
	}
	return []model.TraceID{s.finished[position][0].Header.TraceID}, catalog.Extent{Start: position, End: position + 1}, nil
}

func (s *testSource) ReadFinished(_ context.Context, _ []model.TraceID, positions catalog.Extent, version time.Duration, visit func(store.FinishedTrace) error) error {
	revisions := slices.Clone(s.finished[positions.Start])
	isFinal := status.JudgeSettled(&revisions[len(revisions)-1], s.getState().Before(version))
	exportedCount := len(cutAtLastFinished(revisions[:len(revisions)-1]))
	return visit(store.FinishedTrace{Revisions: revisions, ExportedCount: exportedCount, EndPosition: positions.End, IsUnsettled: !isFinal})
}

func (s *testSource) ReadStatus(_ context.Context, id model.TraceID, endPosition int64) (*model.Revision, status.State, error) {
	revisions := s.finished[endPosition-1]
	if len(revisions) < len(s.histories[id]) {
		return nil, s.getState(), nil
	}
	return new(revisions[len(revisions)-1]), s.getState(), nil
}

func (s *testSource) LookupSettled(_ context.Context, id model.TraceID) ([]model.Revision, error) {
	revisions := slices.Clone(s.histories[id])
	if len(revisions) > 0 {
		status.JudgeSettled(&revisions[len(revisions)-1], s.getState())
	}
	return revisions, nil
}

func (s *testSource) ListRefusals() catalog.Refusals {
	if refusals := s.refusals.Load(); refusals != nil {
		return *refusals
	}
	return nil
}

func (s *testSource) ChangeRefusals(_ context.Context, change catalog.RefusalChange) error {
	s.refusals.Store(new(s.ListRefusals().Apply(change)))
	return nil
}

// exportAll returns once the position has passed every revision. The exporter runs until the test ends.
func (s *testSource) exportAll(t *testing.T, endpoint string) *Exporter {
	t.Helper()
	exporter, err := New(Config{Endpoint: endpoint}, slog.New(slog.NewTextHandler(t.Output(), nil)), prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(exporter.Close)
	t.Cleanup(exporter.StartShard(s))
	testutil.WaitUntil(t, "the export has finished", func() bool { return s.position.Load() == int64(len(s.finished)) })
	return exporter
}

// receivedSpan is the name of a span and the string attributes of its resource.
type receivedSpan struct {
	name       string
	attributes map[string]string
}

// testDestination is an OTLP/HTTP server with a strict decoder and the default size limit of gRPC.
type testDestination struct {
	url   string
	mutex sync.Mutex
	spans []receivedSpan
}

func startDestination(t *testing.T, chooseStatus func([]receivedSpan) int) *testDestination {
	d := &testDestination{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var data tracepb.TracesData
		if err := proto.Unmarshal(body, &data); err != nil || len(body) >= 4<<20 {
			t.Errorf("request has %d bytes and decoding error %v", len(body), err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		spans := listSpans(&data)
		status := chooseStatus(spans)
		if status == http.StatusOK {
			d.spans = append(d.spans, spans...)
		}
		writer.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

func acceptAll([]receivedSpan) int { return http.StatusOK }

func listSpans(data *tracepb.TracesData) (spans []receivedSpan) {
	for _, resourceSpans := range data.ResourceSpans {
		attributes := make(map[string]string)
		for _, attribute := range resourceSpans.Resource.Attributes {
			attributes[attribute.Key] = attribute.Value.GetStringValue()
		}
		for _, scopeSpans := range resourceSpans.ScopeSpans {
			for _, span := range scopeSpans.Spans {
				spans = append(spans, receivedSpan{span.Name, attributes})
			}
		}
	}
	return spans
}

// describeSpans returns, for each accepted span, its name followed by the values of these attributes.
func (d *testDestination) describeSpans(keys ...string) (descriptions []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, span := range d.spans {
		description := span.name
		for _, key := range keys {
			description += "|" + span.attributes[key]
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}
