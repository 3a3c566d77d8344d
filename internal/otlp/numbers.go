package otlp

import "google.golang.org/protobuf/encoding/protowire"

// Field numbers.
const (
	requestResourceSpans protowire.Number = 1
	// ResourceSpans and ScopeSpans have the same shape.
	groupHeader   protowire.Number = 1
	groupChildren protowire.Number = 2
	// legacyScopeSpans is ResourceSpans.instrumentation_library_spans, which OTLP 0.19 removed.
	legacyScopeSpans protowire.Number = 1000

	resourceAttributes protowire.Number = 1
	scopeAttributes    protowire.Number = 3
	eventAttributes    protowire.Number = 3
	arrayValues        protowire.Number = 1
	keyValueKey        protowire.Number = 1
	keyValueValue      protowire.Number = 2
	linkTraceID        protowire.Number = 1
	statusMessage      protowire.Number = 2
	statusCode         protowire.Number = 3

	spanTraceID    protowire.Number = 1
	spanSpanID     protowire.Number = 2
	spanTraceState protowire.Number = 3
	spanParentID   protowire.Number = 4
	spanName       protowire.Number = 5
	spanKind       protowire.Number = 6
	spanStart      protowire.Number = 7
	spanEnd        protowire.Number = 8
	spanAttributes protowire.Number = 9
	spanEvents     protowire.Number = 11
	spanLinks      protowire.Number = 13
	spanStatus     protowire.Number = 15
	spanFlags      protowire.Number = 16
)
