"""Ends one span in the global tracer provider, and one in a second provider that shares its processor."""

from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

import retrace_otel


def record_spans(processor_class):
    processor = processor_class(OTLPSpanExporter())
    provider, second_provider = TracerProvider(), TracerProvider()
    provider.add_span_processor(processor)
    second_provider.add_span_processor(processor)
    trace.set_tracer_provider(provider)
    retrace_otel.install()
    with trace.get_tracer("job").start_as_current_span("counted"):
        second_provider.get_tracer("database").start_span("uncounted").end()


if __name__ == "__main__":
    record_spans(BatchSpanProcessor)
