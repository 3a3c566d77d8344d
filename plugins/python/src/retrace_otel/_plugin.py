"""Attaches the plug-in to the global tracer provider and propagator."""

import os
from typing import Any

from opentelemetry import propagate, trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor, SpanExportResult

from retrace_otel._agent import Agent, read_config
from retrace_otel._exporter import Exporter
from retrace_otel._propagator import BreadcrumbPropagator
from retrace_otel._sampler import RecordingSampler
from retrace_otel._trigger import TriggerClient
from retrace_otel._visits import VisitProcessor


def attach_plugin() -> TriggerClient:
    provider = trace.get_tracer_provider()
    if not isinstance(provider, TracerProvider):
        raise ValueError("no SDK tracer provider is set; install opentelemetry-distro")
    agent = read_config(os.environ)
    # The SDK has no public way to list processors, or to read an exporter's endpoint.
    for stock in provider._active_span_processor._span_processors:
        if isinstance(stock, BatchSpanProcessor):
            _filter_duplicates(getattr(stock, "span_exporter", None), agent)
    exporter = Exporter(agent, provider)
    processor = VisitProcessor(exporter)
    provider.sampler = RecordingSampler(provider.sampler)
    provider.add_span_processor(processor)
    propagate.set_global_textmap(BreadcrumbPropagator(propagate.get_global_textmap(), processor, agent))
    return TriggerClient(agent, exporter)


def _filter_duplicates(stock_exporter: Any, agent: Agent) -> None:
    """Make a stock OTLP exporter discard its spans while it would send the agent uncounted copies."""
    if isinstance(endpoint := getattr(stock_exporter, "_endpoint", None), str):
        export = stock_exporter.export
        stock_exporter.export = lambda *args, **kwargs: (
            SpanExportResult.SUCCESS if agent.has_endpoint(endpoint) else export(*args, **kwargs)
        )
