package com.dalmorapay.retrace;

import com.dalmorapay.retrace.Backlog.Item;
import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.resources.Resource;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Joins encoded spans and lines to the request of docs/formats/counted-visits.md. */
final class RequestEncoder {
  private static final int MAX_KEPT_BYTES = 2 << 20;

  private final Resource processResource;
  private Source markerSource;
  private ProtobufWriter writer = new ProtobufWriter(Integer.MAX_VALUE);

  RequestEncoder(Resource processResource) {
    this.processResource = processResource;
  }

  /** Returns a request that is valid until the next call. */
  ProtobufWriter encodeRequest(List<Item> batch, String firstLine, String lastLines) {
    Map<Resource, Map<Source, List<Item>>> groups = new IdentityHashMap<>();
    for (Item item : batch) {
      if (item.source != null) {
        groups
            .computeIfAbsent(item.source.origin, key -> new IdentityHashMap<>())
            .computeIfAbsent(item.source, key -> new ArrayList<>())
            .add(item);
      }
    }
    if (writer.buffer.length > MAX_KEPT_BYTES) {
      writer = new ProtobufWriter(Integer.MAX_VALUE);
    }
    writer.size = 0;
    for (Map<Source, List<Item>> scopes : groups.values()) {
      int start = startMessage(1, scopes.keySet().iterator().next().resource);
      scopes.forEach(this::writeSpans);
      writer.endMessage(start);
    }
    writeMarker(batch, firstLine, lastLines);
    return writer;
  }

  private void writeSpans(Source source, List<Item> spans) {
    int start = startMessage(2, source.scope);
    for (Item span : spans) {
      writer.writeSlice(2, span.record, Records.SPAN_OFFSET);
    }
    writer.endMessage(start);
  }

  private void writeMarker(List<Item> batch, String firstLine, String lastLines) {
    if (markerSource == null) {
      InstrumentationScopeInfo scope = InstrumentationScopeInfo.create("retrace.visits");
      markerSource = new Encoder().encodeSource(processResource, scope);
    }
    final int resourceStart = startMessage(1, markerSource.resource);
    final int scopeStart = startMessage(2, markerSource.scope);
    final int spanStart = writer.startMessage(2);
    writer.writeHex(1, "00000000000000000000000000000001");
    writer.writeHex(2, "0000000000000001");
    final int attributeStart = writer.startMessage(9);
    writer.writeString(1, "retrace.records");
    final int valueStart = writer.startMessage(2);
    final int textStart = writer.startMessage(1);
    writeText(firstLine);
    for (Item item : batch) {
      if (item.source == null && item.flush == null) {
        int textBytes = item.record.length - Records.HEADER_BYTES;
        writer.writeRaw(item.record, Records.HEADER_BYTES, textBytes);
        writeText("\n");
      }
    }
    writeText(lastLines);
    for (int start :
        new int[] {textStart, valueStart, attributeStart, spanStart, scopeStart, resourceStart}) {
      writer.endMessage(start);
    }
  }

  private int startMessage(int field, byte[] firstFields) {
    int start = writer.startMessage(field);
    writer.writeRaw(firstFields, 0, firstFields.length);
    return start;
  }

  private void writeText(String text) {
    writer.writeRaw(text.getBytes(StandardCharsets.ISO_8859_1), 0, text.length());
  }
}
