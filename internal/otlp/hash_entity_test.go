package otlp

import (
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

func TestContentHashIgnoresEntityReferences(t *testing.T) {
	hashResource := func(key string, references ...*commonpb.EntityRef) uint64 {
		encoded, err := proto.Marshal(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{Key: key}}, EntityRefs: references}})
		require.NoError(t, err)
		return HashContent(&Source{Resource: encoded}, nil)
	}
	require.Equal(t, hashResource("service.name"), hashResource("service.name", &commonpb.EntityRef{Type: "service", IdKeys: []string{"service.name"}}))
	require.NotEqual(t, hashResource("service.name"), hashResource("host.name"))
}
