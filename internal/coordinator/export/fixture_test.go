package export

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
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
	refusals atomic.Pointer[catalog.Refusals]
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

func (s *testSource) ReadFinished(_ context.Context, position int64, visit func(store.FinishedTrace) error) (int64, error) {
	if position == int64(len(s.finished)) {
		return position, nil
	}
	revisions := s.finished[position]
	exportedCount := len(cutAtLastFinished(revisions[:len(revisions)-1]))
	return position + 1, visit(store.FinishedTrace{Revisions: revisions, ExportedCount: exportedCount, EndPosition: position + 1})
}

func (s *testSource) LookupLazily(_ context.Context, id model.TraceID) ([]model.Revision, error) {
	return s.histories[id], nil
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
