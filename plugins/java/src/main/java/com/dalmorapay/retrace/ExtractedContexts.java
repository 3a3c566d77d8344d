package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The contexts that each thread has extracted since it last started a span. The span builder drops
 * links above the SDK's limit before any extension sees them, and this class recovers them.
 */
final class ExtractedContexts {
  private static final int MAX_CONTEXT_COUNT = 10_000;
  private static final ThreadLocal<List<SpanContext>> CONTEXTS = new ThreadLocal<>();

  private ExtractedContexts() {}

  static void addContext(SpanContext context) {
    List<SpanContext> contexts = CONTEXTS.get();
    if (contexts == null || contexts.size() == MAX_CONTEXT_COUNT) {
      contexts = new ArrayList<>(1);
      CONTEXTS.set(contexts);
    }
    contexts.add(context);
  }

  /**
   * Discards the thread's contexts, and returns the links that the starting {@code span} has
   * dropped. The result is empty unless the latest contexts are the span's kept links, in order,
   * followed by exactly one for each dropped link.
   */
  static List<SpanContext> takeDroppedLinks(ReadableSpan span) {
    List<SpanContext> contexts = CONTEXTS.get();
    CONTEXTS.set(null);
    if (contexts == null || contexts.size() == 1) {
      return Collections.emptyList();
    }
    SpanData data = span.toSpanData();
    int index = contexts.size() - data.getTotalRecordedLinks();
    if (index < 0 || data.getLinks().isEmpty()) {
      return Collections.emptyList();
    }
    for (LinkData link : data.getLinks()) {
      SpanContext extracted = contexts.get(index++);
      if (!extracted.getSpanId().equals(link.getSpanContext().getSpanId())
          || !extracted.getTraceId().equals(link.getSpanContext().getTraceId())) {
        return Collections.emptyList();
      }
    }
    return new ArrayList<>(contexts.subList(index, contexts.size()));
  }
}
