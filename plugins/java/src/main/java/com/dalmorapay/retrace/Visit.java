package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One execution of a request in this process. It writes the records of
 * docs/formats/counted-visits.md. Its monitor also guards the state of its spans.
 */
final class Visit {
  private final Recorder recorder;
  private final String traceId;
  private final String fields; // TRACE VISIT PARENT KIND
  private final String breadcrumb; // With a leading space, or empty.
  private int openCount = 1;
  private int spanCount;
  private int callCount;

  Visit(Recorder recorder, String traceId, String visitId, SpanContext parent, SpanKind kind) {
    this.recorder = recorder;
    this.traceId = traceId;
    String parentId = SpanState.find(parent) == null ? parent.getSpanId() : "local";
    fields =
        String.join(" ", traceId, visitId, parent.isValid() ? parentId : "root", formatKind(kind));
    String value = parent.getTraceState().get(BreadcrumbPropagator.TRACE_STATE_KEY);
    breadcrumb = value == null ? "" : " " + value;
  }

  static String generateId() {
    long id = ThreadLocalRandom.current().nextLong();
    return SpanId.fromLong(id == 0 ? 1 : id);
  }

  private static String formatKind(SpanKind kind) {
    return Integer.toString(kind.ordinal() + 1); // SpanKind has the order of OTLP.
  }

  void writeStart() {
    recorder.announceVisit("S " + fields + breadcrumb);
  }

  /** Reports, once, whether {@code span} is a producer that has ended with no injection. */
  synchronized boolean claimLocalMessage(SpanState span) {
    boolean isUnclaimed = span.kind == SpanKind.PRODUCER && span.hasEnded && !span.isCovered;
    span.isCovered |= isUnclaimed;
    return isUnclaimed;
  }

  /** Writes nothing once the SDK may have skipped spans, because the counts then prove nothing. */
  void writeEnd() {
    if (!recorder.isSdkStopped) {
      recorder.addLine("E " + fields + " " + spanCount + " " + callCount + breadcrumb);
    }
  }

  /** Adds {@code span}, a child of {@code parent}. Returns false if the visit has ended. */
  synchronized boolean addSpan(SpanState span, SpanState parent) {
    if (openCount == 0) {
      return false;
    }
    openCount++;
    span.visit = this;
    span.ancestor = parent.kind == SpanKind.INTERNAL ? parent.ancestor : parent;
    if (span.ancestor != null && !span.ancestor.hasEnded && span.kind != SpanKind.INTERNAL) {
      span.ancestor.isCovered = true;
    }
    return true;
  }

  synchronized void endSpan(SpanState span) {
    span.hasEnded = true;
    if (span.kind != SpanKind.INTERNAL) {
      span.ancestor = null; // A chain of jobs would keep every earlier state alive.
    }
    if (!span.isCovered && (span.kind == SpanKind.CLIENT || span.kind == SpanKind.PRODUCER)) {
      callCount++;
      String callId = span.kind == SpanKind.PRODUCER ? span.spanId : generateId();
      writeCall(callId, span.spanId, span.kind);
    }
    spanCount++;
    closeSpan();
  }

  /** Stops waiting for {@code span}, unless it has made a call. If it ends, it has a new visit. */
  synchronized void abandonSpan(SpanState span) {
    if (!span.hasEnded && !span.isAbandoned && span.callId == null) {
      span.isAbandoned = true;
      closeSpan();
    }
  }

  private void closeSpan() {
    if (--openCount == 0) {
      writeEnd();
      recorder.openVisitCount.decrement();
    }
  }

  /**
   * Records that {@code span} is injected, with the arguments of {@link SpanState#isOverwrittenBy}.
   * Returns the call ID, or null if the visit has ended. {@code token} may be empty.
   */
  synchronized String injectSpan(
      SpanState span, String previousHeaders, String destination, String token) {
    if (openCount == 0) {
      return null;
    }
    span.isCovered = true;
    // The service's own span may be injected for each server of a failover, into one carrier.
    boolean isSameRequest =
        span.isStockInstrumentation && span.isOverwrittenBy(previousHeaders, destination);
    String reusedId = isSameRequest ? span.callId : null;
    SpanState ancestor = span.ancestor;
    if (ancestor != null) {
      ancestor.isCovered = true;
      boolean canReuse = span.callId == null && !ancestor.hasEnded && !ancestor.isOverwritten;
      boolean areClients = span.kind == SpanKind.CLIENT && ancestor.kind == SpanKind.CLIENT;
      if (canReuse && areClients && ancestor.isOverwrittenBy(previousHeaders, destination)) {
        ancestor.isOverwritten = true;
        if (token.isEmpty() || previousHeaders == null) {
          reusedId = ancestor.callId;
        } else { // A callee of the earlier call must not stand for this one.
          String earlier = String.join(":", "2", ancestor.spanId, ancestor.callId, token);
          recorder.announceVisit(
              String.join(" ", "E", traceId, generateId(), ancestor.spanId, "2 0 0", earlier));
        }
      }
    }
    span.isOverwritten &= isSameRequest;
    span.destination = destination;
    span.callId = writeCall(reusedId, span.spanId, span.kind);
    return span.callId;
  }

  /** Writes a call and returns its ID. If {@code reusedId} is null, the call is new and counted. */
  String writeCall(String reusedId, String spanId, SpanKind kind) {
    String callId = reusedId;
    if (callId == null) {
      callId = generateId();
      callCount++;
    }
    recorder.addLine(String.join(" ", "C", traceId, callId, spanId, formatKind(kind)));
    return callId;
  }
}
