"""The plug-in's own tracer, for the spans that no other processor would use.

The SDK's span object is most of the cost of a span. A DirectSpan is a span of the SDK that starts with a plain dict and
no lock. It completes itself at the first use of anything else, and the SDK's own methods then do the work.
"""

import functools
import threading
from collections.abc import Callable
from random import getrandbits
from time import time_ns
from typing import Any

from opentelemetry import context as context_api
from opentelemetry import trace
from opentelemetry.attributes import BoundedAttributes
from opentelemetry.sdk.trace import Span, Tracer, TracerProvider, export
from opentelemetry.sdk.trace.id_generator import RandomIdGenerator
from opentelemetry.sdk.trace.sampling import ALWAYS_OFF, ALWAYS_ON, ParentBased, Sampler
from opentelemetry.sdk.util import BoundedList
from opentelemetry.trace import DEFAULT_TRACE_STATE, SpanContext, SpanKind, Status, TraceFlags
from opentelemetry.trace.propagation import _SPAN_KEY

from retrace_otel._fork import detect_fork, handled_flag
from retrace_otel._sampler import RecordingSampler
from retrace_otel._visits import TRACE_STATE_KEY, VisitProcessor

_IMMUTABLE_TYPES = frozenset((str, bool, int, float))
_SAMPLED_ONLY_PROCESSORS = (export.BatchSpanProcessor, export.SimpleSpanProcessor)
_SAMPLED_FLAG = TraceFlags.SAMPLED
_RANDOM_FLAG: int = getattr(TraceFlags, "RANDOM_TRACE_ID", 0)  # An earlier SDK neither sets nor inherits it.
_UNSET_STATUS = Status()
_NO_LIMIT = 2**31


def _read_decision(sampler: object) -> int | None:
    """Return the sampled flag that `sampler` always selects, or None."""
    return _SAMPLED_FLAG if sampler is ALWAYS_ON else 0 if sampler is ALWAYS_OFF else None


class _TracerPlan:
    """What a tracer does for each span, as far as that is known without calling the service's code."""

    def __init__(self, tracer: Any, sampler: Sampler, processor: VisitProcessor) -> None:
        self.tracer = tracer
        self.sampler = sampler
        self.id_generator = tracer.id_generator
        self.processor = processor
        self.processors = tracer.span_processor._span_processors
        limits = tracer._span_limits
        self.max_attribute_count = _NO_LIMIT if limits.max_span_attributes is None else limits.max_span_attributes
        if limits.max_span_attribute_length is not None:
            self.max_attribute_count = -1
        # Of a span, by the low 2 flags of its parent plus 4 if that is remote, and last for a root.
        # None leaves the span to the SDK.
        *by_parent, for_root = self._list_decisions()
        self.flags = [self._select_flags(by_parent[index >> 2 << 1 | index & 1], index) for index in range(8)]
        self.flags.append(self._select_flags(for_root, _RANDOM_FLAG))

    def _select_flags(self, decision: int | None, inherited_flags: int) -> TraceFlags | None:
        is_direct = decision is not None and self._is_unused(decision)
        return TraceFlags((decision or 0) | inherited_flags & _RANDOM_FLAG) if is_direct else None

    def _list_decisions(self) -> list[int | None]:
        """Return the sampled flag by the index 2 * is_remote + is_sampled of the parent, and last for a root."""
        delegate: Any = self.sampler.delegate if isinstance(self.sampler, RecordingSampler) else None
        if getattr(type(delegate), "should_sample", None) is not ParentBased.should_sample:
            return [_read_decision(delegate)] * 5
        samplers = [delegate._local_parent_not_sampled, delegate._local_parent_sampled]
        samplers += delegate._remote_parent_not_sampled, delegate._remote_parent_sampled, delegate._root
        return list(map(_read_decision, samplers))

    def _is_unused(self, flag: int) -> bool:
        """Report whether only the plug-in would see a span with this sampled flag."""
        metrics = getattr(self.tracer, "_tracer_metrics", None)
        has_metrics = metrics is not None and not type(metrics).__name__.startswith("NoOp")
        if has_metrics or type(self.id_generator) is not RandomIdGenerator:
            return False
        others = [other for other in self.processors if other is not self.processor]
        return all(flag == 0 and type(other) in _SAMPLED_ONLY_PROCESSORS for other in others)


class _LazyAttribute:
    """Creates an attribute at its first use. A class with `__getattr__` would be slower for every attribute."""

    def __init__(self, create_value: Callable[[Any], object]) -> None:
        self._create_value = create_value

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, span: Any, owner: type | None = None) -> Any:
        return self if span is None else vars(span).setdefault(self._name, self._create_value(span))


class DirectSpan(Span):
    """`_attributes` is a dict of immutable values until the span has an event, a link or any other value."""

    _plan: _TracerPlan
    _attributes: Any
    _status = _UNSET_STATUS
    _end_time: int | None
    _record_exception = _set_status_on_exception = True
    _ending_thread = _type_value = _trace_config = _record_end_metrics = None
    # The other attributes that the SDK's constructor would have set.
    _events: Any = _LazyAttribute(lambda span: span._create_list(span._limits.max_events))
    _links: Any = _LazyAttribute(lambda span: span._create_list(span._limits.max_links))
    _lock: Any = _LazyAttribute(lambda _: threading.Lock())
    _limits: Any = _LazyAttribute(lambda span: span._plan.tracer._span_limits)
    _sampler: Any = _LazyAttribute(lambda span: span._plan.sampler)
    _span_processor: Any = _LazyAttribute(lambda span: span._plan.tracer.span_processor)
    _instrumentation_info: Any = _LazyAttribute(lambda span: span._plan.tracer.instrumentation_info)

    def set_attribute(self, key: str, value: Any) -> None:
        attributes = self._attributes
        is_plain = type(attributes) is dict and type(value) in _IMMUTABLE_TYPES and type(key) is str and key
        if is_plain and self._end_time is None and len(attributes) < self._plan.max_attribute_count:
            attributes[key] = value
        else:
            self._bound_attributes()
            Span.set_attributes(self, {key: value})

    def set_attributes(self, attributes: Any) -> None:
        for key, value in attributes.items():
            self.set_attribute(key, value)

    def end(self, end_time: int | None = None) -> None:
        if not handled_flag[0]:  # A child must not write to the queue of its parent.
            detect_fork()
        processor = self._plan.processor
        with processor.lock:
            if is_open := self._end_time is None:
                self._end_time = time_ns() if end_time is None else end_time
                if not (ended_visit := processor.end_span(self, type(self._attributes) is not dict)):
                    return
        if not is_open:
            Span.end(self)  # It logs a warning.
        elif ended_visit:
            processor.finish_visit(ended_visit)

    def _create_list(self, max_length: int | None) -> object:
        self._bound_attributes()
        return BoundedList(max_length)

    def _bound_attributes(self) -> None:
        if not isinstance(attributes := self._attributes, BoundedAttributes):
            max_count, max_length = self._limits.max_span_attributes, self._limits.max_span_attribute_length
            self._attributes = BoundedAttributes(max_count, attributes.copy(), False, max_length)


def install_tracer(provider: TracerProvider, processor: VisitProcessor) -> None:
    """Wrap `Tracer.start_span` for the present and future tracers of `provider`."""
    start_sdk_span: Callable[..., trace.Span] = Tracer.start_span
    all_processors: Any = provider._active_span_processor
    create_span, create_tuple, get_current = object.__new__, tuple.__new__, context_api.get_current

    def find_plan(tracer: Any) -> _TracerPlan | None:
        if tracer.span_processor is not all_processors:
            return None
        plan = tracer._retrace_plan = _TracerPlan(tracer, tracer.sampler, processor)
        return plan

    @functools.wraps(start_sdk_span)
    def start_span(
        tracer: Any,
        name: str,
        context: context_api.Context | None = None,
        kind: SpanKind = SpanKind.INTERNAL,
        attributes: Any = None,
        links: Any = (),
        start_time: int | None = None,
        record_exception: bool = True,
        set_status_on_exception: bool = True,
        **options: object,
    ) -> trace.Span:
        fields = tracer.__dict__
        plan: _TracerPlan | None = fields.get("_retrace_plan")
        if (
            plan is None
            or plan.processors is not all_processors._span_processors
            or plan.sampler is not fields["sampler"]
            or plan.id_generator is not fields["id_generator"]
        ):
            plan = find_plan(tracer)
        parent_span: Any = (get_current() if context is None else context).get(_SPAN_KEY)
        parent: Any
        if is_local := type(parent_span) is DirectSpan:
            parent = parent_span._context
        else:
            parent = trace.get_current_span(context).get_span_context()
        flags = None
        if plan and not links and type(kind) is SpanKind and (is_local or type(parent) is SpanContext):
            trace_id, _, is_remote, parent_flags, trace_state, has_parent = parent
            flags = plan.flags[(parent_flags & 3) + (4 if is_remote else 0) if has_parent else -1]
        config = fields.get("_tracer_config")
        if plan is None or flags is None or (config and not config.is_enabled) or (options and any(options.values())):
            arguments = name, context, kind, attributes, links, start_time, record_exception, set_status_on_exception
            return start_sdk_span(tracer, *arguments, **options)

        if not has_parent:
            parent, trace_id, trace_state = None, plan.id_generator.generate_trace_id(), DEFAULT_TRACE_STATE
        elif not is_local and TRACE_STATE_KEY in trace_state:
            trace_state = trace_state.delete(TRACE_STATE_KEY)
        span_id = getrandbits(64) or 1
        span: Any = create_span(DirectSpan)
        span._plan = plan
        span._end_time = None
        span._name = name
        span._kind = kind
        span._parent = parent
        span._context = create_tuple(SpanContext, (trace_id, span_id, False, flags, trace_state, True))
        span._resource = fields["resource"]
        span._instrumentation_scope = fields["_instrumentation_scope"]
        span._attributes = values = {**attributes} if attributes else {}
        if (
            len(values) > plan.max_attribute_count
            or not _IMMUTABLE_TYPES.issuperset(map(type, values.values()))
            or "" in values
        ):
            span._bound_attributes()
        if not (record_exception and set_status_on_exception):
            span._record_exception, span._set_status_on_exception = record_exception, set_status_on_exception
        span._start_time = time_ns() if start_time is None else start_time
        processor.start_span(span, ())
        return span  # type: ignore[no-any-return]

    Tracer.start_span = start_span  # type: ignore[assignment, method-assign]
