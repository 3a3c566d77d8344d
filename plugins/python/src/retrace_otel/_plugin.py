"""Attaches the plug-in to the global tracer provider and propagator."""

import os

from opentelemetry import propagate, trace
from opentelemetry.propagators.textmap import TextMapPropagator
from opentelemetry.sdk.trace import SpanProcessor, Tracer, TracerProvider
from opentelemetry.sdk.trace.sampling import Sampler

from retrace_otel._agent import Agent, read_config
from retrace_otel._duplicates import filter_duplicates
from retrace_otel._exporter import Exporter
from retrace_otel._propagator import BreadcrumbPropagator
from retrace_otel._requests import observe_requests
from retrace_otel._sampler import RecordingSampler
from retrace_otel._tracer import install_tracer
from retrace_otel._trigger import TriggerClient
from retrace_otel._visits import VisitProcessor


def attach_plugin() -> TriggerClient:
    provider = trace.get_tracer_provider()
    if not isinstance(provider, TracerProvider):
        raise ValueError("no SDK tracer provider is set; install opentelemetry-distro")
    agent = read_config(os.environ)
    _wrap_exporters(provider, agent)
    exporter = Exporter(agent, provider)
    processor = VisitProcessor(exporter)
    _wrap_samplers(provider)
    provider.add_span_processor(processor)
    install_tracer(provider, processor)
    _wrap_propagators(processor, agent)
    observe_requests(processor, agent)
    return TriggerClient(agent, exporter)


def _wrap_propagators(processor: VisitProcessor, agent: Agent) -> None:
    """Wrap the present and future global propagators. A service may have imported `set_global_textmap` already."""
    get_global_textmap = propagate.get_global_textmap

    def get_wrapped_textmap() -> TextMapPropagator:
        if type(current := get_global_textmap()) is not BreadcrumbPropagator:
            propagate.set_global_textmap(current := BreadcrumbPropagator(current, processor, agent))
        return current

    get_wrapped_textmap()
    propagate.get_global_textmap = get_wrapped_textmap


def _wrap_exporters(provider: TracerProvider, agent: Agent) -> None:
    """Apply `filter_duplicates` to the present and future processors of `provider`."""
    add_span_processor = provider.add_span_processor

    def add_filtered_processor(span_processor: SpanProcessor) -> None:
        filter_duplicates(span_processor, agent)
        add_span_processor(span_processor)

    for stock in provider._active_span_processor._span_processors:  # The SDK has no public way to list them.
        filter_duplicates(stock, agent)
    provider.add_span_processor = add_filtered_processor  # type: ignore[method-assign]


def _wrap_samplers(provider: TracerProvider) -> None:
    """Each tracer has its own reference to the sampler, and not every version of the SDK lists its tracers.

    A property of the class takes precedence over that attribute, and wraps it at its first use.
    """
    processor = provider._active_span_processor

    def get_sampler(tracer: Tracer) -> Sampler:
        sampler: Sampler = vars(tracer)["sampler"]
        if type(sampler) is not RecordingSampler and tracer.span_processor is processor:
            sampler = tracer.sampler = RecordingSampler(sampler)
        return sampler

    def set_sampler(tracer: Tracer, sampler: Sampler) -> None:
        vars(tracer)["sampler"] = sampler

    Tracer.sampler = property(get_sampler, set_sampler)  # type: ignore[assignment]
