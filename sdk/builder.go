package sdk

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Protobuf tags of opentelemetry-proto 1.x, trace/v1/trace.proto. A link shares the first three with a span.
const (
	tagTraceID    = 1<<3 | wireBytes
	tagSpanID     = 2<<3 | wireBytes
	tagTraceState = 3<<3 | wireBytes

	tagParentSpanID          = 4<<3 | wireBytes
	tagSpanName              = 5<<3 | wireBytes
	tagSpanKind              = 6<<3 | wireVarint
	tagStartTime             = 7<<3 | wireFixed64
	tagEndTime               = 8<<3 | wireFixed64
	tagSpanAttribute         = 9<<3 | wireBytes
	tagDroppedAttributeCount = 10<<3 | wireVarint
	tagEvent                 = 11<<3 | wireBytes
	tagDroppedEventCount     = 12<<3 | wireVarint
	tagLink                  = 13<<3 | wireBytes
	tagDroppedLinkCount      = 14<<3 | wireVarint
	tagStatus                = 15<<3 | wireBytes
	tagSpanFlags             = "\x85\x01" // Field 16, fixed32.

	tagEventTime                  = 1<<3 | wireFixed64
	tagEventName                  = 2<<3 | wireBytes
	tagEventAttribute             = 3<<3 | wireBytes
	tagEventDroppedAttributeCount = 4<<3 | wireVarint

	tagLinkAttribute             = 4<<3 | wireBytes
	tagLinkDroppedAttributeCount = 5<<3 | wireVarint
	tagLinkFlags                 = 6<<3 | wireFixed32

	tagStatusMessage = 2<<3 | wireBytes
	tagStatusCode    = 3<<3 | wireVarint
)

// spanBuilder encodes one OTLP Span as it is recorded. Builders are pooled, so a span allocates no buffer. Protobuf
// allows any field order: the fields that can still change are appended last.
type spanBuilder struct {
	limits *sdktrace.SpanLimits

	buffer                []byte // The fields that are fixed at the start, then the attributes.
	attributes            []encodedAttribute
	keyFilter             [4]uint64 // A Bloom filter of the keys, which avoids most searches for a duplicate.
	droppedAttributeCount int
	events                messageList
	links                 messageList

	tracer          *tracer
	localParent     *span
	sentRequests    *sentRequests // Set for a client span of otelhttp.
	parentID        trace.SpanID
	hasRemoteParent bool
	isCovered       bool // The span or a descendant was injected, or a descendant is not an internal span.
	name            string
	kind            trace.SpanKind
	clock           spanClock
	statusCode      codes.Code
	statusMessage   string
}

// encodedAttribute holds no pointer, so storing it needs no write barrier.
type encodedAttribute struct {
	keyHash uint32
	offset  uint32 // In spanBuilder.buffer.
}

// messageList holds the newest encoded events or links of a span.
type messageList struct {
	buffer       []byte
	count        int
	droppedCount int
}

// commitMessage counts the message that was appended to buffer, and evicts the oldest if there are over maxCount.
func (list *messageList) commitMessage(maxCount int) {
	if list.count != maxCount {
		list.count++
		return
	}
	_, _, oldestBytes := protowire.ConsumeField(list.buffer)
	list.buffer = list.buffer[oldestBytes:]
	list.droppedCount++
}

// moveTo appends the messages and the dropped count to buffer, and empties the list.
func (list *messageList) moveTo(buffer []byte, droppedCountTag byte) []byte {
	if list.count+list.droppedCount == 0 {
		return buffer
	}
	buffer = appendCount(append(buffer, list.buffer...), droppedCountTag, list.droppedCount)
	*list = messageList{buffer: list.buffer[:0]}
	return buffer
}

func appendCount(buffer []byte, tag byte, count int) []byte {
	if count == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, tag), uint64(count))
}

func appendTime(buffer []byte, tag byte, unixNano int64) []byte {
	return appendFixed64(buffer, tag, uint64(max(unixNano, 0)))
}

func appendIdentity(buffer []byte, traceID trace.TraceID, spanID trace.SpanID, state trace.TraceState) []byte {
	buffer = append(append(buffer, tagTraceID, byte(len(traceID))), traceID[:]...)
	buffer = appendSpanID(buffer, tagSpanID, spanID)
	if state.Len() > 0 {
		buffer = appendString(buffer, tagTraceState, state.String())
	}
	return buffer
}

func appendSpanID(buffer []byte, tag byte, id trace.SpanID) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, tag, byte(len(id))), binary.LittleEndian.Uint64(id[:]))
}

func encodeFlags(flags trace.TraceFlags, remote bool) uint32 {
	if remote {
		return uint32(flags) | otlp.FlagHasIsRemote | otlp.FlagIsRemote
	}
	return uint32(flags) | otlp.FlagHasIsRemote
}

func (b *spanBuilder) beginSpan(s *span, name string, kind trace.SpanKind, startUnixNano int64) {
	buffer := appendIdentity(b.buffer[:0], trace.TraceID(s.visit.traceID), s.id, s.visit.traceState)
	if b.parentID.IsValid() {
		buffer = appendSpanID(buffer, tagParentSpanID, b.parentID)
	}
	buffer = appendTime(append(buffer, tagSpanKind, byte(kind)), tagStartTime, startUnixNano)
	b.buffer = binary.LittleEndian.AppendUint32(append(buffer, tagSpanFlags...), encodeFlags(s.visit.traceFlags, b.hasRemoteParent))
	b.name, b.kind, b.isCovered = name, kind, false
}

// expectsCallee reports whether the span is the only record of a request or a message, and calls no database.
func (b *spanBuilder) expectsCallee() bool {
	return (b.kind == trace.SpanKindClient || b.kind == trace.SpanKindProducer) && !b.isCovered &&
		!slices.ContainsFunc(b.attributes, func(a encodedAttribute) bool { return bytes.HasPrefix(b.getKey(a), []byte("db.")) })
}

// getDestination returns "host" or "host:port" from the server attributes that are set so far.
func (b *spanBuilder) getDestination() string {
	var host, port []byte
	for key, value := range otlp.SpanAttributes(b.buffer) {
		switch string(key) {
		case "server.address":
			host, _ = value.GetString()
		case "server.port":
			port, _ = value.AppendText(nil)
		}
	}
	if len(host) == 0 || len(port) == 0 {
		return string(host)
	}
	return net.JoinHostPort(string(host), string(port))
}

// hashKey reads only the length and three bytes of a key that is not empty.
func hashKey(key attribute.Key) uint32 {
	const multiplier = 0x9e3779b1 // Fibonacci hashing.
	return (uint32(len(key)) | uint32(key[0])<<8 | uint32(key[len(key)/2])<<16 | uint32(key[len(key)-1])<<24) * multiplier
}

func (b *spanBuilder) getKey(encoded encodedAttribute) []byte {
	message, _ := protowire.ConsumeBytes(b.buffer[encoded.offset+1:])
	key, _ := protowire.ConsumeBytes(message[1:])
	return key
}

func (b *spanBuilder) setAttributes(attributes []attribute.KeyValue) {
	for index := range attributes {
		pair := &attributes[index]
		if pair.Key == "" {
			b.droppedAttributeCount++
			continue
		}
		keyHash := hashKey(pair.Key)
		filterWord, filterBit := &b.keyFilter[keyHash>>30], uint64(1)<<(keyHash>>24%64)
		if *filterWord&filterBit != 0 && b.replaceAttribute(pair, keyHash) {
			continue
		}
		if len(b.attributes) == b.limits.AttributeCountLimit {
			b.droppedAttributeCount++
			continue
		}
		*filterWord |= filterBit
		offset := len(b.buffer)
		b.attributes = append(b.attributes, encodedAttribute{keyHash: keyHash, offset: uint32(offset)})
		if cap(b.buffer)-offset >= shortAttributeBytes && b.limits.AttributeValueLengthLimit < 0 {
			if byteCount := putShortAttribute((*[shortAttributeBytes]byte)(b.buffer[offset:offset+shortAttributeBytes]), pair); byteCount > 0 {
				b.buffer = b.buffer[:offset+byteCount]
				continue
			}
		}
		b.buffer = slices.Grow(b.appendSpanAttribute(b.buffer, pair), shortAttributeBytes)
	}
}

func (b *spanBuilder) appendSpanAttribute(buffer []byte, pair *attribute.KeyValue) []byte {
	value := limitValue(pair.Value, b.limits.AttributeValueDepthLimit, b.limits.AttributeValueLengthLimit)
	return appendAttribute(buffer, tagSpanAttribute, &attribute.KeyValue{Key: pair.Key, Value: value})
}

// replaceAttribute overwrites the attribute with the same key, in its position, and reports whether there was one.
func (b *spanBuilder) replaceAttribute(pair *attribute.KeyValue, keyHash uint32) bool {
	for index, previous := range b.attributes {
		if previous.keyHash != keyHash || string(b.getKey(previous)) != string(pair.Key) {
			continue
		}
		offset := int(previous.offset)
		_, _, previousBytes := protowire.ConsumeField(b.buffer[offset:])
		replacement := b.appendSpanAttribute(nil, pair)
		b.buffer = slices.Replace(b.buffer, offset, offset+previousBytes, replacement...)
		for later := index + 1; later < len(b.attributes); later++ {
			b.attributes[later].offset += uint32(len(replacement) - previousBytes)
		}
		return true
	}
	return false
}

// appendLimitedAttributes appends the attributes of an event or a link.
func (b *spanBuilder) appendLimitedAttributes(buffer []byte, tag, droppedCountTag byte, attributes []attribute.KeyValue, maxCount int) []byte {
	for index, pair := range attributes {
		if index == maxCount {
			return appendCount(buffer, droppedCountTag, len(attributes)-maxCount)
		}
		pair.Value = limitValue(pair.Value, b.limits.AttributeValueDepthLimit, unlimited)
		buffer = appendAttribute(buffer, tag, &pair)
	}
	return buffer
}

func (b *spanBuilder) addEvent(name string, t time.Time, attributes []attribute.KeyValue) {
	buffer, offset := beginMessage(b.events.buffer, tagEvent)
	buffer = appendOptionalString(appendTime(buffer, tagEventTime, t.UnixNano()), tagEventName, name)
	buffer = b.appendLimitedAttributes(buffer, tagEventAttribute, tagEventDroppedAttributeCount, attributes, b.limits.AttributePerEventCountLimit)
	b.events.buffer = endMessage(buffer, offset)
	b.events.commitMessage(b.limits.EventCountLimit)
}

func (b *spanBuilder) addLink(link trace.Link) {
	target := link.SpanContext
	if !target.IsValid() && len(link.Attributes) == 0 && target.TraceState().Len() == 0 {
		return
	}
	buffer, offset := beginMessage(b.links.buffer, tagLink)
	buffer = appendIdentity(buffer, target.TraceID(), target.SpanID(), removeBreadcrumb(target.TraceState()))
	buffer = b.appendLimitedAttributes(buffer, tagLinkAttribute, tagLinkDroppedAttributeCount, link.Attributes, b.limits.AttributePerLinkCountLimit)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, tagLinkFlags), encodeFlags(target.TraceFlags(), target.IsRemote()))
	b.links.buffer = endMessage(buffer, offset)
	b.links.commitMessage(b.limits.LinkCountLimit)
}

// finishSpan returns the encoded span, which is valid until the next beginSpan, and resets the builder.
func (b *spanBuilder) finishSpan(endUnixNano int64) []byte {
	buffer := appendCount(b.buffer, tagDroppedAttributeCount, b.droppedAttributeCount)
	buffer = b.links.moveTo(b.events.moveTo(buffer, tagDroppedEventCount), tagDroppedLinkCount)
	buffer, offset := beginMessage(appendOptionalString(buffer, tagSpanName, b.name), tagStatus)
	switch b.statusCode {
	case codes.Ok:
		buffer = append(buffer, tagStatusCode, byte(otlp.StatusOK))
	case codes.Error:
		buffer = append(appendOptionalString(buffer, tagStatusMessage, b.statusMessage), tagStatusCode, byte(otlp.StatusError))
	}
	b.buffer = appendTime(endMessage(buffer, offset), tagEndTime, endUnixNano)
	b.attributes, b.keyFilter, b.droppedAttributeCount, b.statusCode = b.attributes[:0], [4]uint64{}, 0, codes.Unset
	return b.buffer
}
