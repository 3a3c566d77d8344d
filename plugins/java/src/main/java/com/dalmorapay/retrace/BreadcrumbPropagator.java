package com.dalmorapay.retrace;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.net.URL;
import java.net.URLConnection;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds the breadcrumb to the headers of the service's own propagators, and records each call. */
final class BreadcrumbPropagator implements TextMapPropagator {
  static final String TRACE_STATE_KEY = "retrace";

  private static final String HEADER_NAME = "tracestate";
  // A receiver may drop members of a header above these limits of W3C Trace Context.
  private static final int MAX_MEMBER_COUNT = 32;
  private static final int MAX_HEADER_LENGTH = 512;
  private static final int SAMPLED_FLAG = 1;
  private static final String UNSAMPLED_SUFFIX = ":u";
  private static final String KEPT_SUFFIX = ":k";
  private static final Pattern CALLER_SPAN = Pattern.compile("2:(?!0{16})([0-9a-f]{16}):");
  private static final Pattern MEMBER =
      Pattern.compile("(?:^|,)\\s*" + TRACE_STATE_KEY + "=([!-+\\--~]{0,254})[^,]*");
  private static final AttributeKey<String> ADDRESS = AttributeKey.stringKey("server.address");
  private static final AttributeKey<Long> PORT = AttributeKey.longKey("server.port");

  private final Agent agent;
  private final Recorder recorder;
  private final Redirects redirects;
  private TextMapPropagator delegate; // Final once the SDK is built.
  private boolean hasTraceParent; // The delegate writes that header.

  BreadcrumbPropagator(Agent agent, Recorder recorder) {
    this.agent = agent;
    this.recorder = recorder;
    redirects = new Redirects(agent, recorder);
  }

  /** Takes over the next of the service's propagators, and returns its replacement. */
  TextMapPropagator addDelegate(TextMapPropagator next) {
    boolean isFirst = delegate == null;
    delegate = isFirst ? next : TextMapPropagator.composite(delegate, next);
    hasTraceParent = delegate.fields().contains("traceparent");
    return isFirst ? this : TextMapPropagator.noop();
  }

  @Override
  public Collection<String> fields() {
    Set<String> names = new LinkedHashSet<>(delegate.fields());
    names.add(HEADER_NAME);
    return names;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <C> void inject(Context context, C carrier, TextMapSetter<C> setter) {
    if (carrier instanceof Object[] && redirects.acceptCarrier((Object[]) carrier)) {
      return;
    }
    Span span = Span.fromContext(context);
    if (carrier instanceof AtomicReference) {
      ((AtomicReference<Object>) carrier)
          .compareAndSet(Retrace.TRIGGER_FUNCTION_REQUEST, Retrace.triggerFunction);
    }
    boolean isValid = span.getSpanContext().isValid();
    String previous = isValid ? readTraceContext(carrier) : null;
    String[] otherMembers = {""}; // Some setters append, so each header is set only once.
    try {
      delegate.inject(
          context,
          carrier,
          (target, key, value) -> {
            if (key.equals(HEADER_NAME)) {
              otherMembers[0] = removeMember(value);
            } else {
              setter.set(target, key, value);
            }
          });
    } catch (RuntimeException e) {
      // Stock instrumentation then never ends its span, as for a URLConnection that is connected.
      SpanState state = SpanState.find(span.getSpanContext());
      if (state != null && state.isStockInstrumentation && state.kind == SpanKind.CLIENT) {
        state.visit.abandonSpan(state);
      }
      throw e;
    }
    String breadcrumb = isValid ? recordCall(span, carrier, previous) : null;
    String header = breadcrumb == null ? otherMembers[0] : addMember(breadcrumb, otherMembers[0]);
    if (!header.isEmpty()) {
      setter.set(carrier, HEADER_NAME, header);
    } else if (carrier instanceof Map) { // Nothing has overwritten that of an earlier injection.
      String earlier = String.valueOf(((Map<?, ?>) carrier).get(HEADER_NAME));
      if (MEMBER.matcher(earlier).find()) {
        setter.set(carrier, HEADER_NAME, removeMember(earlier));
      }
    }
  }

  private void watchRedirects(SpanContext context, SpanState state, Object carrier) {
    if (!hasTraceParent) {
      redirects.rememberTrace(context);
    }
    if (carrier instanceof URLConnection) {
      URLConnection connection = (URLConnection) carrier;
      URL firstUrl = connection.getURL();
      state.beforeEnd = () -> redirects.checkConnection(context, connection, firstUrl);
    }
  }

  /** Returns the breadcrumb, or null if the call has none. */
  private String recordCall(Span span, Object carrier, String previous) {
    SpanContext context = span.getSpanContext();
    SpanState state = SpanState.find(context);
    SpanKind kind = state == null ? SpanKind.INTERNAL : state.kind;
    String token = agent.token;
    String callId =
        state == null ? null : state.visit.injectSpan(state, previous, getDestination(span), token);
    if (callId == null) {
      callId = recordCallInNewVisit(context, kind);
    }
    if (isExternal(span)) {
      return null;
    }
    if (kind == SpanKind.CLIENT) {
      watchRedirects(context, state, carrier);
    }
    if (token.isEmpty()) { // The call of a client span is matched by its span alone.
      return kind == SpanKind.CLIENT ? null : formatWithoutHost(context.getSpanId(), callId);
    }
    return String.join(":", "2", context.getSpanId(), callId, token)
        .concat(kind == SpanKind.CLIENT ? "" : ":m");
  }

  /** Returns a breadcrumb whose visit is unlinked, and is the callee of the call {@code callId}. */
  static String formatWithoutHost(String spanId, String callId) {
    return String.join(":", "1", spanId, callId, "0000000000000000");
  }

  private static String addMember(String breadcrumb, String header) {
    String joined = TRACE_STATE_KEY + "=" + breadcrumb + (header.isEmpty() ? "" : "," + header);
    boolean hasRoom =
        joined.length() <= MAX_HEADER_LENGTH && header.split(",").length < MAX_MEMBER_COUNT;
    return hasRoom ? joined : header;
  }

  /**
   * Returns the headers of an earlier injection, or null for a carrier that only its setter knows.
   * The RabbitMQ instrumentation, for one, injects twice into each message.
   */
  private static String readTraceContext(Object carrier) {
    if (carrier instanceof Map) {
      Map<?, ?> headers = (Map<?, ?>) carrier;
      return headers.get("traceparent") + " " + headers.get(HEADER_NAME);
    }
    if (!(carrier instanceof URLConnection)) {
      return null;
    }
    try {
      URLConnection request = (URLConnection) carrier;
      return request.getRequestProperty("traceparent") + request.getRequestProperty(HEADER_NAME);
    } catch (IllegalStateException e) { // It is connected.
      return null;
    }
  }

  /** Returns "host:port", or null unless the attributes of {@code span} have both. */
  private static String getDestination(Span span) {
    if (!(span instanceof ReadableSpan)) {
      return null;
    }
    String address = ((ReadableSpan) span).getAttribute(ADDRESS);
    Long port = address == null ? null : ((ReadableSpan) span).getAttribute(PORT);
    return port == null ? null : address + ":" + port;
  }

  private static String removeMember(String header) {
    String rest = MEMBER.matcher(header).replaceAll("");
    return rest.startsWith(",") ? rest.substring(1) : rest;
  }

  private String recordCallInNewVisit(SpanContext context, SpanKind kind) {
    Visit visit = new Visit(recorder, context.getTraceId(), Visit.generateId(), context, kind);
    visit.writeStart();
    String callId = visit.writeCall(null, context.getSpanId(), kind);
    visit.writeEnd();
    return callId;
  }

  private boolean isExternal(Span span) {
    if (agent.externalAddresses == null || !(span instanceof ReadableSpan)) {
      return false;
    }
    String address = ((ReadableSpan) span).getAttribute(ADDRESS);
    return address != null && agent.isExternal(address, ((ReadableSpan) span).getAttribute(PORT));
  }

  @Override
  public <C> Context extract(Context parentContext, C carrier, TextMapGetter<C> getter) {
    Context context = extractBreadcrumb(parentContext, carrier, getter);
    if (recorder.isSdkStopped) { // A visit with no end stands for the spans that the SDK skips.
      SpanContext parent = Span.fromContext(context).getSpanContext();
      if (parent.isValid() && parent.isRemote()) {
        new Visit(recorder, parent.getTraceId(), Visit.generateId(), parent, SpanKind.SERVER)
            .writeStart();
      }
    }
    return context;
  }

  private <C> Context extractBreadcrumb(Context parentContext, C carrier, TextMapGetter<C> getter) {
    Context context = delegate.extract(parentContext, carrier, getter);
    SpanContext parent = Span.fromContext(context).getSpanContext();
    String header = parent.isRemote() ? getter.get(carrier, HEADER_NAME) : null;
    Matcher member = MEMBER.matcher(header == null ? "" : header);
    boolean isInHeader = member.find();
    // A propagator can also read a repeated header, of which the getter returns only the first.
    String breadcrumb = isInHeader ? member.group(1) : parent.getTraceState().get(TRACE_STATE_KEY);
    if (breadcrumb == null || breadcrumb.endsWith(KEPT_SUFFIX)) {
      return context;
    }
    boolean isRemoved =
        isInHeader && InboundHeaders.replaceHeader(carrier, HEADER_NAME, removeMember(header));
    int clearedFlags = breadcrumb.endsWith(UNSAMPLED_SUFFIX) ? SAMPLED_FLAG : 0;
    return context.with(
        Span.wrap(
            SpanContext.createFromRemoteParent(
                parent.getTraceId(),
                findRecordedParentId(parent, breadcrumb),
                TraceFlags.fromByte((byte) (parent.getTraceFlags().asByte() & ~clearedFlags)),
                parent.getTraceState().toBuilder()
                    .put(TRACE_STATE_KEY, isRemoved ? breadcrumb : breadcrumb + KEPT_SUFFIX)
                    .build())));
  }

  /** A proxy may replace the parent of an unsampled request by a span that it does not record. */
  private static String findRecordedParentId(SpanContext parent, String breadcrumb) {
    if (parent.isSampled() || breadcrumb.startsWith(parent.getSpanId(), "2:".length())) {
      return parent.getSpanId();
    }
    Matcher callerSpan = CALLER_SPAN.matcher(breadcrumb);
    return callerSpan.lookingAt() ? callerSpan.group(1) : parent.getSpanId();
  }
}
