"""Sets up the SDK itself, with a tracer from before `install` and an exporter from after it."""

import gc

from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

import retrace_otel

provider = TracerProvider()
early_tracer = provider.get_tracer("database")
trace.set_tracer_provider(provider)
gc.freeze()  # As a pre-fork server does. gc.get_objects() then omits early_tracer.
retrace_otel.install()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
with trace.get_tracer("job").start_as_current_span("job"):
    early_tracer.start_span("query").end()
