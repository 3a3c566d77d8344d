package com.dalmorapay.retrace;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;

/** Replaces the W3C Trace Context propagator, records each call and sends its breadcrumb. */
final class BreadcrumbPropagator implements TextMapPropagator {
  static final String TRACE_STATE_KEY = "retrace";

  private static final int MAX_MEMBER_COUNT = 32;
  private static final int SAMPLED_FLAG = 1;
  private static final String UNSAMPLED_SUFFIX = ":u";
  private static final AttributeKey<String> ADDRESS = AttributeKey.stringKey("server.address");
  private static final AttributeKey<Long> PORT = AttributeKey.longKey("server.port");

  private final Exporter exporter;

  BreadcrumbPropagator(Exporter exporter) {
    this.exporter = exporter;
  }

  @Override
  public Collection<String> fields() {
    return W3CTraceContextPropagator.getInstance().fields();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <C> void inject(Context context, C carrier, TextMapSetter<C> setter) {
    Span span = Span.fromContext(context);
    if (span.getSpanContext().isValid()) {
      injectSpan(span, carrier, setter);
    } else if (carrier instanceof AtomicReference) {
      ((AtomicReference<Object>) carrier)
          .compareAndSet(Retrace.TRIGGER_FUNCTION_REQUEST, Retrace.triggerFunction);
    }
  }

  private <C> void injectSpan(Span span, C carrier, TextMapSetter<C> setter) {
    SpanContext context = span.getSpanContext();
    SpanState state = SpanState.find(context);
    SpanKind kind = state == null ? SpanKind.INTERNAL : state.kind;
    // The RabbitMQ instrumentation, for one, injects twice into each message.
    Object traceParent = carrier instanceof Map ? ((Map<?, ?>) carrier).get("traceparent") : null;
    boolean isRepeated = String.valueOf(traceParent).contains(context.getSpanId());
    String callId = state == null ? null : state.visit.injectSpan(state, isRepeated);
    if (callId == null) {
      callId = recordCallInNewVisit(context, kind);
    }
    String token = exporter.token;
    boolean isExternal = isExternal(span);
    List<String> members = new ArrayList<>(1);
    if (!isExternal && !token.isEmpty()) {
      members.add(
          String.join(":", TRACE_STATE_KEY + "=2", context.getSpanId(), callId, token)
              .concat(kind == SpanKind.CLIENT ? "" : ":m")
              .concat(context.isSampled() ? "" : UNSAMPLED_SUFFIX));
    }
    context
        .getTraceState()
        .forEach(
            (key, value) -> {
              if (!key.equals(TRACE_STATE_KEY) && members.size() < MAX_MEMBER_COUNT) {
                members.add(key + "=" + value);
              }
            });
    int flags = context.getTraceFlags().asByte() | (isExternal ? 0 : SAMPLED_FLAG);
    String hexFlags = TraceFlags.fromByte((byte) flags).asHex();
    setter.set(
        carrier,
        "traceparent",
        String.join("-", "00", context.getTraceId(), context.getSpanId(), hexFlags));
    if (!members.isEmpty()) {
      setter.set(carrier, "tracestate", String.join(",", members));
    }
  }

  private String recordCallInNewVisit(SpanContext context, SpanKind kind) {
    Visit visit = new Visit(exporter, context.getTraceId(), Visit.generateId(), context, kind);
    visit.writeStart();
    String callId = visit.writeCall(null, context.getSpanId(), kind);
    visit.writeEnd();
    return callId;
  }

  private boolean isExternal(Span span) {
    Pattern pattern = exporter.externalAddresses;
    if (pattern == null || !(span instanceof ReadableSpan)) {
      return false;
    }
    String address = ((ReadableSpan) span).getAttribute(ADDRESS);
    if (address == null) {
      return false;
    }
    String host = address.toLowerCase(Locale.ROOT);
    return pattern.matcher(host).matches()
        || pattern.matcher(host + ":" + ((ReadableSpan) span).getAttribute(PORT)).matches();
  }

  @Override
  public <C> Context extract(Context parentContext, C carrier, TextMapGetter<C> getter) {
    Context context =
        W3CTraceContextPropagator.getInstance().extract(parentContext, carrier, getter);
    SpanContext parent = Span.fromContext(context).getSpanContext();
    String breadcrumb = parent.getTraceState().get(TRACE_STATE_KEY);
    if (breadcrumb == null || !breadcrumb.endsWith(UNSAMPLED_SUFFIX)) {
      return context;
    }
    byte flags = (byte) (parent.getTraceFlags().asByte() & ~SAMPLED_FLAG);
    return context.with(
        Span.wrap(
            SpanContext.createFromRemoteParent(
                parent.getTraceId(),
                parent.getSpanId(),
                TraceFlags.fromByte(flags),
                parent.getTraceState())));
  }
}
