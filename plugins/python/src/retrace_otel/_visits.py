"""Groups spans into visits and writes the records of docs/formats/counted-visits.md."""

import random
import threading
import weakref
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from opentelemetry.context import Context
from opentelemetry.sdk.trace import ReadableSpan, Span, SpanProcessor
from opentelemetry.trace import Link, SpanContext

from retrace_otel._agent import FLUSH_TIMEOUT_S
from retrace_otel._exporter import Exporter
from retrace_otel._fork import detect_fork, handled_flag, register_fork_handler
from retrace_otel._inherited import InheritedVisits

TRACE_STATE_KEY = "retrace"
INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER = range(1, 6)  # OTLP span kinds, which are the API's plus 1.

# A span shares its SpanContext object with its ended copy and its children, so the state is in that object's
# __dict__ and is freed with it.
_STATE_KEY = "_retrace_state"
BREADCRUMB_KEY = "_retrace_breadcrumb"  # Likewise, in an extracted SpanContext.
# It injects in BlockingChannel.basic_publish, and again below that in Channel.basic_publish, which alone sends.
_PIKA_SCOPE_PREFIX = "opentelemetry.instrumentation.pika."
_MAX_ADDED_LINK_COUNT = 10_000
_MARKER_MASK, _MAX_MARKER_COUNT = 0x9E3779B97F4A7C15, 64  # Of the request markers in docs/formats/queue.md.

sampled_links = threading.local()  # Passes `links` from the sampler, which gets all of them, to on_start.


class _RecentSpans:
    """The IDs of the latest counted spans, which identify a copy that has another SpanContext."""

    _GENERATION_SIZE = 32768

    def __init__(self) -> None:
        self.is_enabled = False
        self._current: set[int] = set()
        self._previous: set[int] = set()

    def add_span(self, context: SpanContext) -> None:
        if len(self._current) >= self._GENERATION_SIZE:
            self._previous, self._current = self._current, set()
        self._current.add(context.trace_id ^ context.span_id)

    def __contains__(self, context: SpanContext) -> bool:
        key = context.trace_id ^ context.span_id
        return key in self._current or key in self._previous


recent_spans = _RecentSpans()


class _Visit:
    __slots__ = (
        "breadcrumb",
        "call_count",
        "child_visits",
        "fields",
        "lock",
        "open_count",
        "parent_visits",
        "span_count",
        "trace_id",
    )

    def __init__(
        self, trace_id: str, fields: str, breadcrumb: str, lock: object, child_visits: InheritedVisits
    ) -> None:
        self.trace_id = trace_id
        self.fields = fields  # TRACE VISIT PARENT KIND
        self.breadcrumb = breadcrumb  # With a leading space, or empty.
        self.lock = lock  # Differs from the processor's lock if the visit started before a fork.
        self.child_visits = child_visits  # Of the process that started this visit.
        self.parent_visits: InheritedVisits | None = None  # Set if it continues a visit from before a fork.
        self.open_count = self.span_count = self.call_count = 0


class _SpanState:
    """Most spans keep the defaults, which cost nothing as attributes of the class."""

    visit: _Visit
    kind: int
    ancestor: "_SpanState | None"  # The nearest one in the visit that is not internal.
    is_open: bool
    call_id = span_id = ""  # Of the latest injection.
    sent_call_id = ""  # Of the latest request that an observed client has sent.
    request_count = marker_count = 0
    is_covered = False
    is_overwritten = False  # A descendant has overwritten the injection of call_id.
    is_pika_publish = False
    initial_links: Sequence[Link] = ()  # Before the SDK's limit, until the span ends.

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        return type(None), ()  # A pickled SpanContext is a remote one.


def format_breadcrumb_without_host(span_id: str, call_id: str) -> str:
    """Return a breadcrumb that needs no token. Its visit is unlinked, and is the callee of the call `call_id`."""
    return f"1:{span_id}:{call_id}:0000000000000000"


def is_counted(span: ReadableSpan) -> bool:
    """Report whether a VisitProcessor has seen the start of `span`, and so sends it to the agent."""
    context = span.context
    return context is not None and (_STATE_KEY in context.__dict__ or context in recent_spans)


def _track_added_links(span: Span, state: _SpanState) -> None:
    """Make `span.add_link` also append to `state.initial_links`, which the SDK's limit does not apply to."""
    state.initial_links = links = list(state.initial_links)
    max_count, span_reference = len(links) + _MAX_ADDED_LINK_COUNT, weakref.ref(span)  # It avoids a reference cycle.

    def add_link(context: SpanContext, *args: Any, **kwargs: Any) -> None:
        if (target := span_reference()) is not None:
            type(target).add_link(target, context, *args, **kwargs)
            if state.is_open and len(links) < max_count:
                links.append(Link(context))

    span.add_link = add_link  # type: ignore[method-assign]


def _get_breadcrumb(context: SpanContext) -> str:
    value = context.__dict__.get(BREADCRUMB_KEY) or context.trace_state.get(TRACE_STATE_KEY)
    return f" {value}" if value else ""


def _overwrites_call(carrier: object, state: _SpanState) -> bool:
    """Report whether an injection into `carrier` replaces the latest one of `state`."""
    if not state.call_id or state.kind not in (CLIENT, PRODUCER):
        return False
    if not isinstance(carrier, Mapping):
        return state.kind == CLIENT
    headers, prefix = " ".join(map(str, list(carrier.values()))), f"=2:{state.span_id}:"
    # The breadcrumb tells the latest injection from an earlier one.
    return state.span_id in headers and (prefix not in headers or prefix + state.call_id in headers)


class VisitProcessor(SpanProcessor):
    def __init__(self, exporter: Exporter) -> None:
        self._exporter = exporter
        self.on_first_client_span: dict[str, Callable[[], None]] = {}  # By the name of the span's scope.
        self._reset_process_state()
        register_fork_handler(self._reset_process_state)

    def _reset_process_state(self) -> None:
        self._recorder = self._exporter.recorder
        self.lock = self._recorder.lock
        self._random = random.Random()

    def _generate_id(self) -> str:
        return f"{self._random.getrandbits(64) or 1:016x}"

    def on_start(self, span: Span, parent_context: Context | None = None) -> None:
        self.start_span(span, sampled_links.__dict__.pop("links", ()))

    def start_span(self, span: Any, links: Sequence[Link]) -> None:
        if not handled_flag[0]:
            detect_fork()
        context, parent, kind, lock = span._context, span._parent, span._kind._value_ + 1, self.lock
        parent_state: _SpanState | None = parent.__dict__.get(_STATE_KEY) if parent else None
        with lock:
            if parent_state and (visit := parent_state.visit).open_count and visit.lock is lock:
                ancestor = parent_state.ancestor if parent_state.kind == INTERNAL else parent_state
                if kind != INTERNAL and ancestor and ancestor.is_open:
                    ancestor.is_covered = True
            else:
                visit, ancestor = self._start_visit(context, f"{context.span_id:016x}", parent, kind), None
                if parent_state and parent_state.visit.lock is not self.lock:
                    visit.parent_visits = parent_state.visit.child_visits
                    visit.parent_visits.put_record(visit.fields, visit.breadcrumb)
                elif self._exporter.parent_visits and not self._exporter.is_attachment_confirmed:
                    self._exporter.parent_visits.put_record(visit.fields, visit.breadcrumb)
            visit.open_count += 1
            if kind != INTERNAL and parent_state:
                self._acknowledge_local_producer(parent, parent_state)
        state = context.__dict__[_STATE_KEY] = _SpanState()  # A constructor would cost a call.
        state.visit, state.kind, state.ancestor, state.is_open = visit, kind, ancestor, True
        if recent_spans.is_enabled:  # An earlier processor may export its copy before on_end.
            recent_spans.add_span(context)
        if links:
            state.initial_links = links
        if kind <= SERVER:
            return
        if kind == CONSUMER:
            _track_added_links(span, state)
        elif kind == PRODUCER and (scope := span.instrumentation_scope):
            state.is_pika_publish = scope.name.startswith(_PIKA_SCOPE_PREFIX)
        elif kind == CLIENT and (hook := self.on_first_client_span.pop(span.instrumentation_scope.name, None)):
            hook()

    def on_end(self, span: ReadableSpan) -> None:
        detect_fork()  # A child must not write to the queue of its parent.
        with self.lock:
            ended_visit = self.end_span(span, has_links=True)
        if ended_visit:
            self.finish_visit(ended_visit)

    def end_span(self, span: Any, has_links: bool) -> _Visit | None:
        """Record `span`, and return its visit if that has ended. The caller holds `lock`."""
        context = span._context
        state: _SpanState | None = context.__dict__.get(_STATE_KEY)
        if state is None or state.visit.lock is not self.lock:
            return None
        if recent_spans.is_enabled:  # The entry from the start of a long span may be gone.
            recent_spans.add_span(context)
        visit = state.visit
        if has_links:
            self._record_links(span, state)
        self._recorder.add_span(span)
        state.is_open = False
        if state.kind != INTERNAL:
            state.ancestor = None  # A chain of jobs would keep every earlier state alive.
            if not state.is_covered and state.kind in (CLIENT, PRODUCER):
                visit.call_count += 1
                span_id = f"{context.span_id:016x}"
                self._write_call(visit, span_id if state.kind == PRODUCER else self._generate_id(), span_id, state.kind)
        visit.span_count += 1
        visit.open_count -= 1
        if visit.open_count:
            return None
        self._end_visit(visit)
        return visit

    def finish_visit(self, visit: _Visit) -> None:
        """Follow the result of `end_span`, without `lock`."""
        self._recorder.log_drops()
        if visit.parent_visits:
            self._exporter.flush_inherited_visit(visit.parent_visits)

    def record_call(self, context: SpanContext, span_id: str, carrier: object, token: str) -> tuple[str, int]:
        """Record that the span with `context` and `span_id` will be injected into `carrier`.

        Return the call ID and the span kind.
        """
        detect_fork()
        state: _SpanState | None = context.__dict__.get(_STATE_KEY)
        kind = state.kind if state else INTERNAL
        with self.lock:
            if state and state.visit.open_count and state.visit.lock is self.lock:
                call_id, state.span_id = self._assign_call_id(state, carrier, token), span_id
                self._write_call(state.visit, call_id, span_id, kind)
            else:
                visit, call_id = self._start_visit(context, self._generate_id(), context, kind), self._generate_id()
                visit.call_count = 1
                self._write_call(visit, call_id, span_id, kind)
                self._end_visit(visit)
        return call_id, kind

    def record_request(self, context: SpanContext, head: bytes) -> None:
        """Record that an HTTP request with the header lines `head` was sent while the span with `context` was current.

        A redirect or a retry repeats the call ID, and any one visit would match it. Each request then gets a marker.
        """
        state: _SpanState | None = context.__dict__.get(_STATE_KEY)
        if state is None or state.kind != CLIENT or not state.call_id or state.call_id.encode() not in head:
            return
        with self.lock:
            if not state.is_open or state.visit.lock is not self.lock:
                return
            state.request_count += 1
            if state.sent_call_id == state.call_id or state.marker_count:
                while state.marker_count < min(state.request_count, _MAX_MARKER_COUNT + 1):  # The last stays unmatched.
                    marker_id = ((context.span_id ^ _MARKER_MASK) + state.marker_count) % 2**64
                    state.marker_count += 1
                    state.visit.call_count += 1
                    self._write_call(state.visit, f"{marker_id:016x}", state.span_id, CLIENT)
            state.sent_call_id = state.call_id

    def _assign_call_id(self, state: _SpanState, carrier: object, token: str) -> str:
        state.is_covered = True
        call_id = ""  # A further injection of one span may be a request to another server, also with the same carrier.
        if ancestor := state.ancestor:
            ancestor.is_covered = True
            can_overwrite = not state.call_id and ancestor.is_open and not ancestor.is_overwritten
            is_same_publish = state.is_pika_publish and ancestor.is_pika_publish
            if can_overwrite and state.kind == ancestor.kind == CLIENT and _overwrites_call(carrier, ancestor):
                ancestor.is_overwritten = True
                if token and isinstance(carrier, Mapping):  # A callee of the earlier call must not stand for this one.
                    breadcrumb = f" 2:{ancestor.span_id}:{ancestor.call_id}:{token}"
                    self._write_empty_visit(state.visit.trace_id, ancestor.span_id, SERVER, breadcrumb)
                else:
                    call_id = ancestor.call_id
            elif can_overwrite and is_same_publish and _overwrites_call(carrier, ancestor):
                ancestor.is_overwritten, call_id = True, ancestor.call_id
        if not call_id:
            call_id = self._generate_id()
            state.visit.call_count += 1
        state.call_id, state.is_overwritten = call_id, False
        return call_id

    def _acknowledge_local_producer(self, context: SpanContext, state: _SpanState) -> None:
        """Write the callee of a producer span that has ended with no injection, and whose child starts now."""
        if state.kind == PRODUCER and not state.is_open and not state.is_covered:
            state.is_covered = True
            self._acknowledge_call(context, "")

    def _record_links(self, span: ReadableSpan, state: _SpanState) -> None:
        links, initial_links, state.initial_links = span.links, state.initial_links, ()
        if span.dropped_links:
            links = list({id(link.context): link for link in (*initial_links, *links) if link}.values())
        for link in links:
            caller = link.context
            if caller and caller.is_valid and ((breadcrumb := _get_breadcrumb(caller)) or state.kind == CONSUMER):
                self._acknowledge_call(caller, breadcrumb)

    def _acknowledge_call(self, caller: SpanContext, breadcrumb: str) -> None:
        span_id = f"{caller.span_id:016x}"
        if not breadcrumb and not caller.is_remote:  # No propagator extracted it, so it is the callee of no injection.
            breadcrumb = f" {format_breadcrumb_without_host(span_id, span_id)}"
        self._write_empty_visit(f"{caller.trace_id:032x}", span_id, CONSUMER, breadcrumb)

    def _write_empty_visit(self, trace_id: str, parent_id: str, kind: int, breadcrumb: str) -> None:
        self._recorder.announce_visit(f"E {trace_id} {self._generate_id()} {parent_id} {kind} 0 0{breadcrumb}")

    def _start_visit(self, context: SpanContext, visit_id: str, parent: SpanContext | None, kind: int) -> _Visit:
        if parent is None:
            parent_id, breadcrumb = "root", ""
        elif parent.__dict__.get(_STATE_KEY):
            parent_id, breadcrumb = "local", ""
        else:
            parent_id, breadcrumb = f"{parent.span_id:016x}", _get_breadcrumb(parent)
        trace_id = f"{context.trace_id:032x}"
        visit = _Visit(
            trace_id,
            f"{trace_id} {visit_id} {parent_id} {kind}",
            breadcrumb,
            self.lock,
            self._exporter.inherited_visits,
        )
        self._recorder.announce_visit(f"S {visit.fields}{breadcrumb}")
        return visit

    def _write_call(self, visit: _Visit, call_id: str, span_id: str, kind: int) -> None:
        self._recorder.add_line(f"C {visit.trace_id} {call_id} {span_id} {kind}")

    def _end_visit(self, visit: _Visit) -> None:
        self._recorder.add_line(f"E {visit.fields} {visit.span_count} {visit.call_count}{visit.breadcrumb}")

    def force_flush(self, timeout_millis: int = 30000) -> bool:
        """Return True also after a timeout: the SDK would skip the service's later processors."""
        self._exporter.flush(min(timeout_millis / 1000, FLUSH_TIMEOUT_S))
        return True

    def shutdown(self) -> None:
        """Flush only: requests that are still running must be able to end their visits."""
        self._exporter.flush_before_exit()
