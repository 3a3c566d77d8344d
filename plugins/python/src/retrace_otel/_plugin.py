"""Attaches the plug-in to the global tracer provider and propagator."""

import logging
import os
from concurrent.futures import Future

from opentelemetry import propagate, trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

from retrace_otel._agent import Config, read_config
from retrace_otel._exporter import Exporter
from retrace_otel._propagator import BreadcrumbPropagator
from retrace_otel._sampler import RecordingSampler
from retrace_otel._trigger import TriggerClient, TriggerResult, create_failure
from retrace_otel._visits import VisitProcessor

_logger = logging.getLogger(__package__)
_trigger_client: TriggerClient | None = None


def install() -> None:
    """Attach the plug-in once, after the global tracer provider is set and before any tracer is created."""
    global _trigger_client
    if _trigger_client or _is_disabled():
        return
    provider = trace.get_tracer_provider()
    if not isinstance(provider, TracerProvider):
        _logger.error("Retrace is disabled: no SDK tracer provider is set; install opentelemetry-distro")
        return
    try:
        config = read_config(os.environ)
    except ValueError as error:
        _logger.error("Retrace is disabled: %s", error)
        return
    _remove_duplicate_exporter(provider, config)
    exporter = Exporter(config, provider)
    processor = VisitProcessor(exporter)
    provider.sampler = RecordingSampler(provider.sampler)
    provider.add_span_processor(processor)
    propagate.set_global_textmap(BreadcrumbPropagator(propagate.get_global_textmap(), processor, exporter.settings))
    _trigger_client = TriggerClient(config, exporter)


def _is_disabled() -> bool:
    disabled_names = map(str.strip, os.environ.get("OTEL_PYTHON_DISABLED_INSTRUMENTATIONS", "").split(","))
    return "retrace" in disabled_names or os.environ.get("OTEL_SDK_DISABLED", "").strip().lower() == "true"


def _remove_duplicate_exporter(provider: TracerProvider, config: Config) -> None:
    """Remove each stock OTLP exporter that would send the agent a second, uncounted copy of every span."""
    # The SDK has no public way to list or remove processors, or to read an exporter's endpoint.
    processors = provider._active_span_processor
    for processor in processors._span_processors:
        if isinstance(processor, BatchSpanProcessor) and config.is_agent_endpoint(
            getattr(processor.span_exporter, "_endpoint", "")
        ):
            processors._span_processors = tuple(p for p in processors._span_processors if p is not processor)
            processor.shutdown()  # type: ignore[no-untyped-call]


def trigger(name: str, trace_id: str | None = None) -> Future[TriggerResult]:
    """Ask Retrace to store the trace with the hexadecimal `trace_id`, by default that of the current span.

    The call does not block, and the future never holds an exception. Use `asyncio.wrap_future` to await it.
    """
    if _trigger_client is None:
        return create_failure("unavailable", "the Retrace plug-in is not installed in this process")
    if trace_id is None:
        context = trace.get_current_span().get_span_context()
        if not context.is_valid:
            return create_failure("invalid", "trace_id is None and there is no current span")
        trace_id = trace.format_trace_id(context.trace_id)
    return _trigger_client.submit_trigger(name, trace_id)
