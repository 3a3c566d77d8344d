package com.dalmorapay.retrace;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.KeyValue;
import io.opentelemetry.api.common.Value;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.nio.ByteBuffer;
import java.util.List;

/** A span with an estimate of its memory, which bounds the export queue and each request. */
final class QueuedSpan {
  private static final int ENTRY_BYTES = 32; // Of a value, event or link, without its text.

  final SpanData data;
  long byteCount;

  QueuedSpan(SpanData data) {
    this.data = data;
    addValue(data.getName());
    addValue(data.getStatus().getDescription());
    addValue(data.getAttributes());
    for (EventData event : data.getEvents()) {
      addValue(event.getName());
      addValue(event.getAttributes());
    }
    for (LinkData link : data.getLinks()) {
      addValue(link.getAttributes());
    }
  }

  private void addValue(Object value) {
    byteCount += ENTRY_BYTES;
    if (value == null || value instanceof Number || value instanceof Boolean) {
      return;
    }
    if (value instanceof String) {
      byteCount += ((String) value).length();
    } else if (value instanceof Attributes) {
      ((Attributes) value).forEach((key, element) -> addEntry(key.getKey(), element));
    } else if (value instanceof List) {
      ((List<?>) value).forEach(this::addValue);
    } else if (value instanceof ByteBuffer) {
      byteCount += ((ByteBuffer) value).remaining();
    } else if (value instanceof KeyValue) { // Older APIs lack these classes, and never get here.
      addEntry(((KeyValue) value).getKey(), ((KeyValue) value).getValue());
    } else if (value instanceof Value) {
      addValue(((Value<?>) value).getValue());
    }
  }

  private void addEntry(String key, Object value) {
    byteCount += key.length();
    addValue(value);
  }
}
