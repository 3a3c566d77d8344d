"""Records every span, and leaves the sampled flag, which other exporters obey, to the service's own sampler."""

from collections.abc import Sequence
from typing import Any

from opentelemetry.context import Context
from opentelemetry.sdk.trace.sampling import Decision, Sampler, SamplingResult
from opentelemetry.trace import Link, SpanKind
from opentelemetry.util.types import Attributes

from retrace_otel._visits import TRACE_STATE_KEY, sampled_links


class RecordingSampler(Sampler):
    def __init__(self, delegate: Sampler) -> None:
        self.delegate = delegate

    def should_sample(
        self,
        parent_context: Context | None,
        trace_id: int,
        name: str,
        kind: SpanKind | None = None,
        attributes: Attributes = None,
        links: Sequence[Link] | None = None,
        *args: Any,
        **kwargs: Any,
    ) -> SamplingResult:
        result = self.delegate.should_sample(parent_context, trace_id, name, kind, attributes, links, *args, **kwargs)
        sampled_links.links = tuple(links) if links and isinstance(links, Sequence) else ()
        state = result.trace_state
        if state and TRACE_STATE_KEY in state:
            state = state.delete(TRACE_STATE_KEY)
        if result.decision is Decision.DROP:  # A span has only the attributes of the result, and this one has none.
            return SamplingResult(Decision.RECORD_ONLY, attributes, state)
        return result if state is result.trace_state else SamplingResult(result.decision, result.attributes, state)

    def get_description(self) -> str:
        return f"Retrace{{{self.delegate.get_description()}}}"
