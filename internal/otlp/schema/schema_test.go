package schema

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestSchemaHasEveryFieldOfTheOfficialDescriptors(t *testing.T) {
	checkMessage(t, Request, new(tracepb.TracesData).ProtoReflect().Descriptor(), map[Type]bool{})
}

func checkMessage(t *testing.T, message Type, descriptor protoreflect.MessageDescriptor, isChecked map[Type]bool) {
	scalarTypes := map[protoreflect.Kind][]Type{
		protoreflect.BoolKind: {Bool}, protoreflect.Int64Kind: {Int64}, protoreflect.Uint32Kind: {Uint32}, protoreflect.Int32Kind: {Uint32},
		protoreflect.EnumKind: {SpanKind, StatusCode}, protoreflect.Fixed32Kind: {Fixed32}, protoreflect.Fixed64Kind: {Fixed64},
		protoreflect.DoubleKind: {Double}, protoreflect.BytesKind: {Bytes, TraceID, SpanID}, protoreflect.StringKind: {Name, Text},
	}
	isChecked[message] = true
	for index := range descriptor.Fields().Len() {
		expected := descriptor.Fields().Get(index)
		fieldIndex := slices.IndexFunc(message.ListFields(), func(field Field) bool { return field.Number == expected.Number() })
		require.NotEqual(t, -1, fieldIndex, expected.FullName())
		actual := message.ListFields()[fieldIndex]
		require.Contains(t, []string{expected.JSONName(), ""}, actual.JSONName)
		require.Equal(t, expected.IsList(), actual.IsRepeated, expected.FullName())
		if expected.Message() == nil {
			require.Contains(t, scalarTypes[expected.Kind()], actual.Type, expected.FullName())
			continue
		}
		require.EqualValues(t, expected.Message().Name(), actual.Type.String())
		if !isChecked[actual.Type] {
			checkMessage(t, actual.Type, expected.Message(), isChecked)
		}
	}
}
