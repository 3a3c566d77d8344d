"""Shuts the SDK down at its start, as on SIGTERM, and then ends a span for each line of its input."""

import sys

from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider

import retrace_otel

provider = TracerProvider()
trace.set_tracer_provider(provider)
retrace_otel.install()
tracer = trace.get_tracer("job")
tracer.start_span("before").end()
provider.shutdown()
for _ in sys.stdin:
    tracer.start_span("after").end()
    sys.stdout.write("{}\n")
    sys.stdout.flush()
