package com.dalmorapay.retrace;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.opentelemetry.sdk.trace.samplers.SamplingDecision;
import io.opentelemetry.sdk.trace.samplers.SamplingResult;
import java.util.List;

/**
 * Records every span and gives it a {@link SpanState}. The sampled flag, which other exporters
 * obey, is left to the service's own sampler.
 */
final class RecordingSampler implements Sampler {
  private final Sampler delegate;

  RecordingSampler(Sampler delegate) {
    this.delegate = delegate;
  }

  @Override
  public SamplingResult shouldSample(
      Context parent,
      String traceId,
      String name,
      SpanKind kind,
      Attributes attributes,
      List<LinkData> links) {
    SamplingResult result = delegate.shouldSample(parent, traceId, name, kind, attributes, links);
    return new SamplingResult() {
      @Override
      public SamplingDecision getDecision() {
        SamplingDecision decision = result.getDecision();
        return decision == SamplingDecision.DROP ? SamplingDecision.RECORD_ONLY : decision;
      }

      @Override
      public Attributes getAttributes() {
        return result.getAttributes();
      }

      @Override
      public TraceState getUpdatedTraceState(TraceState parentState) {
        return new SpanState(result.getUpdatedTraceState(parentState));
      }
    };
  }

  @Override
  public String getDescription() {
    return "Retrace{" + delegate.getDescription() + "}";
  }
}
