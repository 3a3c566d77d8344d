"""Ends one span in a provider whose processor exports a copy with a new SpanContext, and one in a second provider."""

from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import ReadableSpan, TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

import retrace_otel


class CopyingProcessor(BatchSpanProcessor):
    def on_end(self, span):
        context = trace.SpanContext(span.context.trace_id, span.context.span_id, False, span.context.trace_flags)
        super().on_end(ReadableSpan(span.name, context, start_time=span.start_time, end_time=span.end_time))


processor = CopyingProcessor(OTLPSpanExporter())
provider, second_provider = TracerProvider(), TracerProvider()
provider.add_span_processor(processor)
second_provider.add_span_processor(processor)
trace.set_tracer_provider(provider)
retrace_otel.install()
with trace.get_tracer("job").start_as_current_span("counted"):
    second_provider.get_tracer("database").start_span("uncounted").end()
