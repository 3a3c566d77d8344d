package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A redirect or a retry repeats the call ID, and any one visit would match it. So each request of
 * such a call gets a request marker of docs/formats/queue.md.
 */
final class Redirects {
  /** The first element of a carrier, before the headers and the URL of a redirected request. */
  static final String CARRIER_TAG = "retrace.redirect.v1";

  private static final long MARKER_MASK = 0x9e3779b97f4a7c15L;
  private static final int MAX_MARKER_COUNT = 65; // The last is no marker, and stays unmatched.
  private static final int MAX_CALL_COUNT = 4096;
  private static final Pattern BREADCRUMB = Pattern.compile("retrace=2:([0-9a-f]{16}):\\w+:(\\w+)");

  private final Agent agent;
  private final Recorder recorder;
  // The monitor guards both maps.
  private final Map<String, Integer> markerCounts = new LinkedHashMap<>(); // By span ID.
  // By span ID, for the latest calls whose headers have no traceparent.
  private final Map<String, String> traceIds = new LinkedHashMap<>();

  Redirects(Agent agent, Recorder recorder) {
    this.agent = agent;
    this.recorder = recorder;
  }

  /** Reports whether {@code carrier} is from {@link RedirectReporter}, and records it. */
  boolean acceptCarrier(Object[] carrier) {
    boolean isRedirect = carrier.length == 3 && CARRIER_TAG.equals(carrier[0]);
    if (isRedirect) {
      recordRedirect(String.valueOf(carrier[1]), String.valueOf(carrier[2]));
    }
    return isRedirect;
  }

  /** Follows an injection by propagators that write no traceparent. */
  synchronized void rememberTrace(SpanContext context) {
    putBounded(traceIds, context.getSpanId(), context.getTraceId());
  }

  /**
   * Follows the end of a span that was injected into {@code connection}, whose URL was then {@code
   * firstUrl}. With no Java agent, only a new URL shows that there was at least one redirect.
   */
  void checkConnection(SpanContext context, URLConnection connection, URL firstUrl) {
    URL lastUrl = connection.getURL();
    if (lastUrl != firstUrl && !isExternal(String.valueOf(lastUrl))) {
      synchronized (this) {
        if (!markerCounts.containsKey(context.getSpanId())) {
          writeMarkers(context.getTraceId(), context.getSpanId());
        }
      }
    }
  }

  /** The client may be on any thread, so only the text of its headers names the span. */
  private void recordRedirect(String headers, String url) {
    Matcher breadcrumb = BREADCRUMB.matcher(headers);
    if (!breadcrumb.find() || !breadcrumb.group(2).equals(agent.token) || isExternal(url)) {
      return;
    }
    String spanId = breadcrumb.group(1);
    Matcher parent = Pattern.compile("00-([0-9a-f]{32})-" + spanId).matcher(headers);
    synchronized (this) {
      String traceId = parent.find() ? parent.group(1) : traceIds.get(spanId);
      if (traceId != null) {
        writeMarkers(traceId, spanId);
      }
    }
  }

  private boolean isExternal(String url) {
    URI target = Agent.parseUrl(url);
    return target != null && agent.isExternal(target.getHost(), Agent.getPort(target));
  }

  private static <V> void putBounded(Map<String, V> map, String key, V value) {
    map.put(key, value);
    if (map.size() > MAX_CALL_COUNT) {
      map.remove(map.keySet().iterator().next());
    }
  }

  /** The first redirect also marks the first request. The markers are in a visit with no span. */
  private void writeMarkers(String traceId, String spanId) {
    int writtenCount = markerCounts.getOrDefault(spanId, 0);
    int newCount = Math.min(Math.max(writtenCount, 1) + 1, MAX_MARKER_COUNT);
    putBounded(markerCounts, spanId, newCount);
    String fields = traceId + " " + Visit.generateId() + " local 3";
    recorder.announceVisit("S " + fields);
    long firstId = Long.parseUnsignedLong(spanId, 16) ^ MARKER_MASK;
    for (int index = writtenCount; index < newCount; index++) {
      String markerId = SpanId.fromLong(firstId + index);
      recorder.addLine(String.join(" ", "C", traceId, markerId, spanId, "3"));
    }
    recorder.addLine("E " + fields + " 0 " + (newCount - writtenCount));
  }
}
