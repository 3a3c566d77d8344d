package com.dalmorapay.retrace;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.context.Context;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;

/** The trigger call. No method blocks, and no returned future completes exceptionally. */
public final class Retrace {
  /**
   * The Java agent loads the plug-in apart from the application's copy of this class. The
   * propagator connects the two: it replaces this value, in an AtomicReference that is injected as
   * a carrier, with its {@link #triggerFunction}.
   */
  static final String TRIGGER_FUNCTION_REQUEST = "retrace.trigger.v1";

  /**
   * Maps a name and a trace ID to a code, a message and, only for a stored trace, a third element.
   * All class loaders share these types.
   */
  static volatile BiFunction<String, String, CompletableFuture<String[]>> triggerFunction;

  private Retrace() {}

  /** Asks Retrace to store the trace of the current span. */
  public static CompletableFuture<TriggerResult> trigger(String name) {
    SpanContext context = Span.current().getSpanContext();
    return context.isValid() || !findTriggerFunction()
        ? trigger(name, context.getTraceId())
        : createFailure("invalid", "there is no current span");
  }

  /** Asks Retrace to store the trace with the hexadecimal {@code traceId}. */
  public static CompletableFuture<TriggerResult> trigger(String name, String traceId) {
    if (!findTriggerFunction()) {
      return createFailure("unavailable", "the Retrace plug-in is not installed in this process");
    }
    return triggerFunction
        .apply(name, traceId)
        .thenApply(fields -> new TriggerResult(fields[0], fields[1], fields.length > 2));
  }

  @SuppressWarnings("unchecked")
  private static boolean findTriggerFunction() {
    // Only under the Java agent is GlobalOpenTelemetry.get() free of side effects, and older APIs
    // have no other getter.
    if (triggerFunction == null
        && Context.current().getClass().getName().startsWith("io.opentelemetry.javaagent.")) {
      AtomicReference<Object> carrier = new AtomicReference<>(TRIGGER_FUNCTION_REQUEST);
      GlobalOpenTelemetry.getPropagators()
          .getTextMapPropagator()
          .inject(Context.root(), carrier, (unused, key, value) -> {});
      if (carrier.get() instanceof BiFunction) {
        triggerFunction = (BiFunction<String, String, CompletableFuture<String[]>>) carrier.get();
      }
    }
    return triggerFunction != null;
  }

  private static CompletableFuture<TriggerResult> createFailure(String code, String message) {
    return CompletableFuture.completedFuture(new TriggerResult(code, message, false));
  }
}
