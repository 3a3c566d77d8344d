package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.TraceStateBuilder;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The plug-in's state of one span. It wraps the span's trace state, the only object that an SDK
 * extension can attach to a span. That needs no shared map, and a span that never ends leaks
 * nothing.
 */
final class SpanState implements TraceState {
  String spanId;
  SpanKind kind;
  Visit visit;
  SpanState ancestor; // The nearest one in the visit that is not internal, or null.
  String callId; // Of the latest injection, or null.
  String destination; // At the latest injection, or null if it is unknown.
  volatile Runnable beforeEnd; // Or null.
  boolean isStockInstrumentation; // It may inject one request repeatedly.
  boolean hasEnded;
  volatile boolean isAbandoned; // Its visit does not count it.
  boolean isCovered;
  boolean isOverwritten; // A descendant has overwritten the injection of callId.

  private final TraceState members;

  /** Takes the members of {@code inherited} other than the breadcrumb. */
  SpanState(TraceState inherited) {
    if (inherited instanceof SpanState) {
      members = ((SpanState) inherited).members;
    } else if (inherited.get(BreadcrumbPropagator.TRACE_STATE_KEY) == null) {
      members = inherited;
    } else if (inherited.size() == 1) {
      members = TraceState.getDefault();
    } else {
      members = inherited.toBuilder().remove(BreadcrumbPropagator.TRACE_STATE_KEY).build();
    }
  }

  /** Returns the state of the span with {@code context}, or null if it is not of this process. */
  static SpanState find(SpanContext context) {
    TraceState state = context.getTraceState();
    return state instanceof SpanState && context.getSpanId().equals(((SpanState) state).spanId)
        ? (SpanState) state
        : null;
  }

  /**
   * Reports whether an injection replaces the latest one of this span, and so is the same request.
   *
   * @param previousHeaders the trace context in the carrier, or null if it cannot be read
   * @param nextDestination that of the injected span, or null if it is unknown
   */
  boolean isOverwrittenBy(String previousHeaders, String nextDestination) {
    if (callId == null || kind != SpanKind.CLIENT && kind != SpanKind.PRODUCER) {
      return false;
    }
    if (previousHeaders != null) {
      // The breadcrumb tells the latest injection from an earlier one.
      String prefix = "=2:" + spanId + ":";
      return previousHeaders.contains(previousHeaders.contains(prefix) ? prefix + callId : spanId);
    }
    boolean areBothKnown = destination != null && nextDestination != null;
    return kind == SpanKind.CLIENT && (!areBothKnown || destination.equals(nextDestination));
  }

  @Override
  public String get(String key) {
    return members.get(key);
  }

  @Override
  public int size() {
    return members.size();
  }

  @Override
  public boolean isEmpty() {
    return members.isEmpty();
  }

  @Override
  public void forEach(BiConsumer<String, String> consumer) {
    members.forEach(consumer);
  }

  @Override
  public Map<String, String> asMap() {
    return members.asMap();
  }

  @Override
  public TraceStateBuilder toBuilder() {
    return members.toBuilder();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SpanState && members.equals(((SpanState) other).members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
