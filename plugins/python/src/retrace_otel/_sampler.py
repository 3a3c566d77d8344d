"""Records every span, and leaves the sampled flag, which other exporters obey, to the service's own sampler."""

from typing import Any

from opentelemetry.sdk.trace.sampling import Decision, Sampler, SamplingResult

from retrace_otel._visits import TRACE_STATE_KEY


class RecordingSampler(Sampler):
    def __init__(self, delegate: Sampler) -> None:
        self._delegate = delegate

    def should_sample(self, *args: Any, **kwargs: Any) -> SamplingResult:
        result = self._delegate.should_sample(*args, **kwargs)
        decision, state = result.decision, result.trace_state
        if state and TRACE_STATE_KEY in state:
            state = state.delete(TRACE_STATE_KEY)
        elif decision is not Decision.DROP:
            return result
        return SamplingResult(Decision.RECORD_ONLY if decision is Decision.DROP else decision, result.attributes, state)

    def get_description(self) -> str:
        return f"Retrace{{{self._delegate.get_description()}}}"
