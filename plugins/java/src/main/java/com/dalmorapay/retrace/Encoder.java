package com.dalmorapay.retrace;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.KeyValue;
import io.opentelemetry.api.common.Value;
import io.opentelemetry.api.common.ValueType;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiConsumer;

/**
 * Encodes spans, for one thread at a time. It gives the same messages as the SDK's marshaler, which
 * is no public API and costs more. Field numbers are those of
 * opentelemetry/proto/trace/v1/trace.proto. A method throws BufferOverflowException for a message
 * above {@link #MAX_SPAN_BYTES}.
 */
final class Encoder {
  static final int MAX_SPAN_BYTES = 4_000_000;

  private static final int HAS_IS_REMOTE_FLAG = 0x100;
  private static final int IS_REMOTE_FLAG = 0x200;
  private static final int TRACE_ID_OFFSET = Records.SPAN_OFFSET + 2; // After its tag and length.
  private static final int MAX_CACHE_SIZE = 256;
  private static final int MAX_CACHED_BYTES = 256;

  /** The latest value of a span's attribute. Many are constants, such as a method or a host. */
  private static final class LatestAttribute {
    final byte[] keyBytes;
    Object value;
    byte[] encoding; // Null until the value has recurred.

    LatestAttribute(String key) {
      keyBytes = key.getBytes(StandardCharsets.UTF_8);
    }
  }

  /** The latest value of an ID field. Consecutive spans often share their trace and parent. */
  private final class LatestId {
    private final byte[] encoding = new byte[2 + 16];
    private String digits;
    private int byteCount;

    void writeId(int field, String id) {
      if (id == digits) { // Spans share the object too.
        writer.writeRaw(encoding, 0, byteCount);
        return;
      }
      int offset = writer.size;
      writer.writeHex(field, id);
      byteCount = writer.size - offset;
      if (byteCount <= encoding.length) {
        System.arraycopy(writer.buffer, offset, encoding, 0, byteCount);
      }
      digits = byteCount <= encoding.length ? id : null;
    }
  }

  final ProtobufWriter writer = new ProtobufWriter(MAX_SPAN_BYTES);
  // Of the previous span. Comparing their identities costs less than the hash of a scope.
  InstrumentationScopeInfo latestScope;
  Source latestSource;

  private final Map<String, LatestAttribute> latestAttributes = new HashMap<>();
  private final LatestId latestTraceId = new LatestId();
  private final LatestId latestParentId = new LatestId();
  private final BiConsumer<AttributeKey<?>, Object> spanAttributeWriter = this::writeSpanAttribute;

  /** Leaves a span record in {@link #writer}, except for its header and its source. */
  void encodeSpan(SpanData span) {
    writer.size = Records.SPAN_OFFSET;
    writeSpan(span);
    System.arraycopy(writer.buffer, TRACE_ID_OFFSET, writer.buffer, Records.HEADER_BYTES, 16);
  }

  Source encodeSource(Resource resource, InstrumentationScopeInfo scope) {
    writer.size = 0;
    int start = writer.startMessage(1);
    writeAttributes(1, resource.getAttributes(), 0);
    writer.endMessage(start);
    writer.writeString(3, resource.getSchemaUrl());
    final byte[] resourceFields = writer.toByteArray();

    writer.size = 0;
    start = writer.startMessage(1);
    writer.writeString(1, scope.getName());
    writer.writeString(2, scope.getVersion());
    writeAttributes(3, scope.getAttributes(), 0);
    writer.endMessage(start);
    writer.writeString(3, scope.getSchemaUrl());
    return new Source(resource, resourceFields, writer.toByteArray());
  }

  private void writeSpan(SpanData span) {
    SpanContext parent = span.getParentSpanContext();
    writeContext(span.getSpanContext());
    if (parent.isValid()) {
      latestParentId.writeId(4, parent.getSpanId());
    }
    writer.writeString(5, span.getName());
    writer.writeInteger(6, span.getKind().ordinal() + 1);
    writer.writeFixed(7, span.getStartEpochNanos(), Long.BYTES);
    writer.writeFixed(8, span.getEndEpochNanos(), Long.BYTES);
    Attributes attributes = span.getAttributes();
    attributes.forEach(spanAttributeWriter);
    writer.writeUnlessZero(10, Math.max(span.getTotalAttributeCount() - attributes.size(), 0));
    if (span.getTotalRecordedEvents() > 0) {
      span.getEvents().forEach(this::writeEvent);
      writer.writeUnlessZero(12, span.getTotalRecordedEvents() - span.getEvents().size());
    }
    if (span.getTotalRecordedLinks() > 0) {
      span.getLinks().forEach(this::writeLink);
      writer.writeUnlessZero(14, span.getTotalRecordedLinks() - span.getLinks().size());
    }
    int statusStart = writer.startMessage(15);
    String description = span.getStatus().getDescription();
    writer.writeString(2, description.isEmpty() ? null : description);
    writer.writeUnlessZero(3, span.getStatus().getStatusCode().ordinal());
    writer.endMessage(statusStart);
    writeFlags(16, span.getSpanContext(), parent.isRemote());
  }

  private void writeSpanAttribute(AttributeKey<?> attributeKey, Object value) {
    String key = attributeKey.getKey();
    LatestAttribute latest = latestAttributes.get(key);
    if (latest == null) {
      if (latestAttributes.size() >= MAX_CACHE_SIZE || key.length() > MAX_CACHED_BYTES) {
        writeKeyValue(9, key, value);
        return;
      }
      latest = new LatestAttribute(key);
      latestAttributes.put(key, latest);
    }
    boolean hasRecurred =
        value == latest.value || value instanceof Long && value.equals(latest.value);
    if (hasRecurred && latest.encoding != null) {
      writer.writeRaw(latest.encoding, 0, latest.encoding.length);
      return;
    }
    final int offset = writer.size;
    int start = writer.startMessage(9);
    writer.writeByteArray(1, latest.keyBytes);
    writeValue(2, value);
    writer.endMessage(start);
    if (writer.size - offset <= MAX_CACHED_BYTES && !(value instanceof List)) { // It may change.
      latest.value = value;
      latest.encoding = hasRecurred ? Arrays.copyOfRange(writer.buffer, offset, writer.size) : null;
    }
  }

  private void writeEvent(EventData event) {
    final int start = writer.startMessage(11);
    writer.writeFixed(1, event.getEpochNanos(), Long.BYTES);
    writer.writeString(2, event.getName());
    writeAttributes(3, event.getAttributes(), event.getTotalAttributeCount());
    writer.endMessage(start);
  }

  private void writeLink(LinkData link) {
    final int start = writer.startMessage(13);
    writeContext(link.getSpanContext());
    writeAttributes(4, link.getAttributes(), link.getTotalAttributeCount());
    writeFlags(6, link.getSpanContext(), link.getSpanContext().isRemote());
    writer.endMessage(start);
  }

  private void writeContext(SpanContext context) {
    latestTraceId.writeId(1, context.getTraceId());
    writer.writeHex(2, context.getSpanId());
    if (!context.getTraceState().isEmpty()) {
      StringJoiner members = new StringJoiner(",");
      new SpanState(context.getTraceState()) // It omits the breadcrumb, which a link may have.
          .forEach((key, value) -> members.add(key + "=" + value));
      writer.writeString(3, members.length() == 0 ? null : members.toString());
    }
  }

  private void writeFlags(int field, SpanContext context, boolean isRemote) {
    int flags = context.getTraceFlags().asByte() & 0xff | HAS_IS_REMOTE_FLAG;
    writer.writeFixed(field, isRemote ? flags | IS_REMOTE_FLAG : flags, Integer.BYTES);
  }

  /** Also writes the dropped count, in the next field, if {@code totalCount} shows one. */
  private void writeAttributes(int field, Attributes attributes, int totalCount) {
    attributes.forEach((key, value) -> writeKeyValue(field, key.getKey(), value));
    writer.writeUnlessZero(field + 1, Math.max(totalCount - attributes.size(), 0));
  }

  private void writeKeyValue(int field, String key, Object value) {
    int start = writer.startMessage(field);
    writer.writeString(1, key);
    writeValue(2, value);
    writer.endMessage(start);
  }

  private void writeValue(int field, Object value) {
    int start = writer.startMessage(field);
    if (value instanceof String) {
      writer.writeString(1, (String) value);
    } else if (value instanceof Number || value instanceof Boolean || value instanceof List) {
      writeContent(value, false);
    } else if (value != null) { // Older APIs lack the class Value, and never get here.
      Value<?> wrapper = (Value<?>) value;
      writeContent(wrapper.getValue(), wrapper.getType() == ValueType.KEY_VALUE_LIST);
    }
    writer.endMessage(start);
  }

  private void writeContent(Object value, boolean isMap) {
    if (value instanceof Long) {
      writer.writeInteger(3, (Long) value);
    } else if (value instanceof String) {
      writer.writeString(1, (String) value);
    } else if (value instanceof Boolean) {
      writer.writeInteger(2, (Boolean) value ? 1 : 0);
    } else if (value instanceof Double) {
      writer.writeFixed(4, Double.doubleToRawLongBits((Double) value), Long.BYTES);
    } else if (value instanceof ByteBuffer) {
      byte[] bytes = new byte[((ByteBuffer) value).remaining()];
      ((ByteBuffer) value).duplicate().get(bytes);
      writer.writeByteArray(7, bytes);
    } else if (value instanceof List) {
      int start = writer.startMessage(isMap ? 6 : 5);
      for (Object element : (List<?>) value) {
        if (isMap) {
          writeKeyValue(1, ((KeyValue) element).getKey(), ((KeyValue) element).getValue());
        } else {
          writeValue(1, element);
        }
      }
      writer.endMessage(start);
    }
  }
}
