package com.dalmorapay.retrace;

import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.Collection;

/** Discards the spans of a stock OTLP exporter while it would send the agent uncounted copies. */
final class DuplicateFilter implements SpanExporter {
  private final SpanExporter delegate;
  private final String endpoint;
  private final Agent agent;

  DuplicateFilter(SpanExporter delegate, String endpoint, Agent agent) {
    this.delegate = delegate;
    this.endpoint = endpoint;
    this.agent = agent;
  }

  @Override
  public CompletableResultCode export(Collection<SpanData> spans) {
    return agent.hasEndpoint(endpoint) ? CompletableResultCode.ofSuccess() : delegate.export(spans);
  }

  @Override
  public CompletableResultCode flush() {
    return delegate.flush();
  }

  @Override
  public CompletableResultCode shutdown() {
    return delegate.shutdown();
  }
}
