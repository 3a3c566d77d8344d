"""Runs second_provider.py with a processor that exports a copy of each span with a new SpanContext."""

from opentelemetry import trace
from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from second_provider import record_spans


class CopyingProcessor(BatchSpanProcessor):
    def on_end(self, span):
        context = trace.SpanContext(span.context.trace_id, span.context.span_id, False, span.context.trace_flags)
        super().on_end(ReadableSpan(span.name, context, start_time=span.start_time, end_time=span.end_time))


record_spans(CopyingProcessor)
