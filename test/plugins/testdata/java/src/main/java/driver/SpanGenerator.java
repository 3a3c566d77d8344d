package driver;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Scope;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/** The load of span_benchmark_test.go. */
final class SpanGenerator {
  private static final AttributeKey<String> METHOD = AttributeKey.stringKey("http.request.method");
  private static final AttributeKey<String> PATH = AttributeKey.stringKey("url.path");
  private static final AttributeKey<String> SERVER = AttributeKey.stringKey("server.address");
  private static final AttributeKey<String> AGENT = AttributeKey.stringKey("user_agent.original");
  private static final AttributeKey<String> PAYMENT = AttributeKey.stringKey("payment.id");
  private static final AttributeKey<Long> CODE = AttributeKey.longKey("http.response.status_code");
  private static final AttributeKey<Long> AMOUNT = AttributeKey.longKey("payment.amount");
  private static final AttributeKey<Boolean> RETRY = AttributeKey.booleanKey("payment.retry");
  private static final int SPANS_PER_VISIT = 10;
  private static final long TICK_NANOS = 5_000_000;

  private final String[] paymentIds = new String[1024];
  private final Tracer tracer;

  SpanGenerator(Tracer tracer) {
    this.tracer = tracer;
    Arrays.setAll(paymentIds, index -> UUID.randomUUID().toString());
  }

  void generateSpans(int count, int ratePerSecond) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; LockSupport.parkNanos(TICK_NANOS)) {
      double dueCount = Math.min((System.nanoTime() - startNanos) / 1e9 * ratePerSecond, count);
      for (; index < dueCount; index += SPANS_PER_VISIT) {
        recordVisit(index);
      }
    }
  }

  private void recordVisit(int index) {
    Span root = startSpan("POST /api/v1/payments", SpanKind.SERVER, index);
    try (Scope scope = root.makeCurrent()) {
      for (int child = 1; child < SPANS_PER_VISIT; child++) {
        startSpan("authorize payment", SpanKind.INTERNAL, index + child).end();
      }
    }
    root.end();
  }

  private Span startSpan(String name, SpanKind kind, int index) {
    return tracer
        .spanBuilder(name)
        .setSpanKind(kind)
        .setAttribute(METHOD, "POST")
        .setAttribute(PATH, "/api/v1/payments/authorize")
        .setAttribute(SERVER, "ledger.payments.internal")
        .setAttribute(AGENT, "dalmora-checkout/4.12.0 (linux; amd64)")
        .setAttribute(PAYMENT, paymentIds[index % paymentIds.length])
        .setAttribute(CODE, 200L)
        .setAttribute(AMOUNT, (long) index)
        .setAttribute(RETRY, false)
        .startSpan();
  }
}
