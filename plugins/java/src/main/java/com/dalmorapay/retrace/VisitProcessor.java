package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.ReadWriteSpan;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SpanProcessor;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;

/** Groups spans into visits, and queues them for export. */
final class VisitProcessor implements SpanProcessor {
  private final Exporter exporter;

  VisitProcessor(Exporter exporter) {
    this.exporter = exporter;
  }

  @Override
  public boolean isStartRequired() {
    return true;
  }

  @Override
  public boolean isEndRequired() {
    return true;
  }

  @Override
  public void onStart(Context parentContext, ReadWriteSpan span) {
    SpanContext context = span.getSpanContext();
    if (!(context.getTraceState() instanceof SpanState)) {
      exporter.logWarning("records nothing: its sampler was replaced; use addSamplerCustomizer");
      return;
    }
    SpanState state = (SpanState) context.getTraceState();
    state.spanId = context.getSpanId();
    state.kind = span.getKind();
    SpanContext parent = span.getParentSpanContext();
    SpanState parentState = SpanState.find(parent);
    if (parentState == null || !parentState.visit.addSpan(state, parentState)) {
      state.visit = new Visit(exporter, context.getTraceId(), state.spanId, parent, state.kind);
      state.visit.writeStart();
    }
  }

  @Override
  public void onEnd(ReadableSpan span) {
    SpanState state = SpanState.find(span.getSpanContext());
    if (state == null) {
      return;
    }
    SpanData data = span.toSpanData();
    for (LinkData link : data.getLinks()) {
      recordLink(link.getSpanContext(), data);
    }
    exporter.addSpan(data);
    state.visit.endSpan(state);
  }

  private void recordLink(SpanContext link, SpanData span) {
    boolean isConsumed =
        span.getKind() == SpanKind.CONSUMER
            || link.getTraceState().get(BreadcrumbPropagator.TRACE_STATE_KEY) != null;
    boolean isOtherTrace = link.isValid() && !link.getTraceId().equals(span.getTraceId());
    if (isConsumed && isOtherTrace && link.isRemote()) {
      new Visit(exporter, link.getTraceId(), Visit.generateId(), link, SpanKind.CONSUMER)
          .writeEnd();
    }
  }

  @Override
  public CompletableResultCode forceFlush() {
    return exporter.flush();
  }

  /** Flushes only: requests that are still running must be able to end their visits. */
  @Override
  public CompletableResultCode shutdown() {
    return exporter.flushBeforeExit()
        ? CompletableResultCode.ofSuccess()
        : CompletableResultCode.ofFailure();
  }
}
