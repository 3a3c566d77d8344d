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
import java.util.concurrent.locks.LockSupport;

/** Groups spans into visits, and records both. */
final class VisitProcessor implements SpanProcessor {
  private static final long POLL_INTERVAL_NANOS = 10_000_000;
  private static final String STOCK_SCOPE_PREFIX = "io.opentelemetry.";

  private final Recorder recorder;

  VisitProcessor(Recorder recorder) {
    this.recorder = recorder;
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
      recorder.log.logWarning(
          "records nothing: its sampler was replaced; use addSamplerCustomizer");
      return;
    }
    SpanState state = (SpanState) context.getTraceState();
    state.spanId = context.getSpanId();
    state.kind = span.getKind();
    state.isStockInstrumentation =
        span.getInstrumentationScopeInfo().getName().startsWith(STOCK_SCOPE_PREFIX);
    SpanContext parent = span.getParentSpanContext();
    SpanState parentState = SpanState.find(parent);
    if (parentState == null || !parentState.visit.addSpan(state, parentState)) {
      startVisit(state, context.getTraceId(), state.spanId, parent);
    }
    boolean isCallee = parentState != null && state.kind != SpanKind.INTERNAL;
    if (isCallee && parentState.visit.claimLocalMessage(parentState)) {
      acknowledgeCall(parent);
    }
  }

  @Override
  public void onEnd(ReadableSpan span) {
    SpanState state = SpanState.find(span.getSpanContext());
    if (state == null) {
      return;
    }
    SpanData data = span.toSpanData();
    if (state.isAbandoned) {
      startVisit(state, data.getTraceId(), Visit.generateId(), data.getSpanContext());
    }
    for (LinkData link : data.getLinks()) {
      recordLink(link.getSpanContext(), data);
    }
    Runnable beforeEnd = state.beforeEnd;
    if (beforeEnd != null) {
      state.beforeEnd = null;
      beforeEnd.run();
    }
    recorder.addSpan(data);
    state.visit.endSpan(state);
  }

  private void startVisit(SpanState state, String traceId, String visitId, SpanContext parent) {
    state.visit = new Visit(recorder, traceId, visitId, parent, state.kind);
    state.visit.writeStart();
    recorder.openVisitCount.increment();
  }

  private void recordLink(SpanContext link, SpanData span) {
    boolean isConsumed =
        span.getKind() == SpanKind.CONSUMER
            || link.getTraceState().get(BreadcrumbPropagator.TRACE_STATE_KEY) != null;
    if (isConsumed && link.isValid()) {
      acknowledgeCall(link);
    }
  }

  private void acknowledgeCall(SpanContext caller) {
    String breadcrumb = caller.getTraceState().get(BreadcrumbPropagator.TRACE_STATE_KEY);
    // A context that no propagator extracted is the callee of no injection.
    if (breadcrumb == null && !caller.isRemote()) {
      breadcrumb = BreadcrumbPropagator.formatWithoutHost(caller.getSpanId(), caller.getSpanId());
    }
    recorder.announceVisit(
        String.join(" ", "E", caller.getTraceId(), Visit.generateId(), caller.getSpanId(), "5 0 0")
            + (breadcrumb == null ? "" : " " + breadcrumb));
  }

  @Override
  public CompletableResultCode forceFlush() {
    return recorder.flushWithTimeout();
  }

  /** The SDK starts no span after this has returned, so it first waits for running requests. */
  @Override
  public CompletableResultCode shutdown() {
    long deadlineMillis = Threads.readClockMillis() + Recorder.FLUSH_TIMEOUT_MILLIS;
    while (recorder.openVisitCount.sum() > 0 && Threads.readClockMillis() < deadlineMillis) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    recorder.isSdkStopped = true;
    return recorder.flushBeforeExit()
        ? CompletableResultCode.ofSuccess()
        : CompletableResultCode.ofFailure();
  }
}
