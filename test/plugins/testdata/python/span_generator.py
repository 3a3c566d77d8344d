"""The load of span_benchmark_test.go."""

import time
import uuid

from opentelemetry.trace import SpanKind, Tracer

SPANS_PER_VISIT = 10
TICK_S = 0.005
PAYMENT_IDS = [str(uuid.uuid4()) for _ in range(1024)]


def build_attributes(index: int) -> dict[str, str | int | bool]:
    return {
        "http.request.method": "POST",
        "url.path": "/api/v1/payments/authorize",
        "server.address": "ledger.payments.internal",
        "user_agent.original": "dalmora-checkout/4.12.0 (linux; amd64)",
        "payment.id": PAYMENT_IDS[index % len(PAYMENT_IDS)],
        "http.response.status_code": 200,
        "payment.amount": index,
        "payment.retry": False,
    }


def record_visit(tracer: Tracer, index: int) -> None:
    with tracer.start_as_current_span("POST /api/v1/payments", None, SpanKind.SERVER, build_attributes(index)):
        for child in range(1, SPANS_PER_VISIT):
            tracer.start_span("authorize payment", attributes=build_attributes(index + child)).end()


def generate_spans(tracer: Tracer, count: int, rate_per_s: int) -> None:
    start_time, index = time.monotonic(), 0
    while index < count:
        due_count = min((time.monotonic() - start_time) * rate_per_s, count)
        while index < due_count:
            record_visit(tracer, index)
            index += SPANS_PER_VISIT
        time.sleep(TICK_S)
