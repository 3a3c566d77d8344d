package export

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
)

func TestAnnotatedGroupHasOneResourceField(t *testing.T) {
	group := &tracepb.ResourceSpans{
		Resource:   &resourcepb.Resource{Attributes: []*commonpb.KeyValue{newAttribute("service.name", "web")}},
		ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{{Name: "root"}}}}, SchemaUrl: "schema",
	}
	var r request
	status := newAttribute("retrace.status", "complete")
	r.addGroup(tracePart{}, encodeMessage(group), encodeResource(status))
	group.Resource.Attributes = append(group.Resource.Attributes, status)
	require.Equal(t, encodeMessage(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{group}}), r.data)
}
