"""Sends the breadcrumb in the tracestate header, beside the headers of the service's own propagators."""

import re
from collections.abc import Mapping, MutableMapping
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from opentelemetry import trace
from opentelemetry.context import Context
from opentelemetry.propagators.textmap import Getter, Setter, TextMapPropagator, default_getter, default_setter
from opentelemetry.trace import NonRecordingSpan, SpanContext, TraceFlags

from retrace_otel._agent import Agent, parse_address
from retrace_otel._visits import BREADCRUMB_KEY, CLIENT, TRACE_STATE_KEY, VisitProcessor, format_breadcrumb_without_host

# A receiver may drop members of a header above these limits of W3C Trace Context.
_MAX_MEMBER_COUNT = 32
_MAX_HEADER_LENGTH = 512
_UNSAMPLED_SUFFIX = ":u"
_KEPT_SUFFIX = ":k"
_MEMBER_PATTERN = re.compile(rf"(?:^|,)\s*{TRACE_STATE_KEY}=([!-+\--~]{{0,256}})[^,]*")
_CALLER_SPAN_PATTERN = re.compile("2:(?!0{16})([0-9a-f]{16}):")
# True while the delegate of a BreadcrumbPropagator injects.
_is_delegating = ContextVar("retrace_is_delegating", default=False)


class _TraceStateOverride(Getter[Any]):
    def __init__(self, delegate: Getter[Any], trace_state: str) -> None:
        self._delegate = delegate
        self._values = [trace_state] if trace_state else None

    def get(self, carrier: Any, key: str) -> list[str] | None:
        return self._values if key == "tracestate" else self._delegate.get(carrier, key)

    def keys(self, carrier: Any) -> list[str]:
        return self._delegate.keys(carrier)


class BreadcrumbPropagator(TextMapPropagator):
    def __init__(self, delegate: TextMapPropagator, processor: VisitProcessor, agent: Agent) -> None:
        self._delegate = delegate
        self._processor = processor
        self._agent = agent

    @property
    def fields(self) -> set[str]:
        return self._delegate.fields | {"tracestate"}

    def inject(self, carrier: Any, context: Context | None = None, setter: Setter[Any] = default_setter) -> None:
        if _is_delegating.get():  # The service has made this propagator a part of its global one.
            self._delegate.inject(carrier, context, setter)
            return
        headers: dict[str, Any] = {}  # Some setters append, so each header is set only once.
        reset_token = _is_delegating.set(True)
        try:
            self._delegate.inject(headers, context)
        finally:
            _is_delegating.reset(reset_token)
        span = trace.get_current_span(context)
        span_context = span.get_span_context()
        other_members = headers["tracestate"] = _remove_member(headers.get("tracestate", ""))
        if span_context.is_valid:
            span_id = f"{span_context.span_id:016x}"
            call_id, kind = self._processor.record_call(span_context, span_id, carrier, self._agent.token)
            if (breadcrumb := self._format_breadcrumb(span_id, call_id, kind)) and not self._is_external(span):
                member = f"{TRACE_STATE_KEY}={breadcrumb}"
                header = f"{member},{other_members}" if other_members else member
                if len(header) <= _MAX_HEADER_LENGTH and header.count(",") < _MAX_MEMBER_COUNT:
                    headers["tracestate"] = header
        if not headers["tracestate"] and isinstance(carrier, MutableMapping):
            earlier = carrier.get("tracestate")  # Nothing overwrites that of an earlier injection.
            if isinstance(earlier, str) and _MEMBER_PATTERN.search(earlier):
                carrier["tracestate"] = _remove_member(earlier)
        for key, value in headers.items():
            if value:
                setter.set(carrier, key, value)

    def extract(self, carrier: Any, context: Context | None = None, getter: Getter[Any] = default_getter) -> Context:
        member = _find_member(carrier, getter)
        if member is None:
            return self._delegate.extract(carrier, context, getter)
        other_members = _remove_member(member.string)
        context = self._delegate.extract(carrier, context, _TraceStateOverride(getter, other_members))
        parent = trace.get_current_span(context).get_span_context()
        if parent.is_remote:
            span_id = _find_recorded_parent_id(parent, member[1])
            if span_id != parent.span_id or member[1].endswith(_UNSAMPLED_SUFFIX):
                flags = TraceFlags(parent.trace_flags & ~TraceFlags.SAMPLED)
                parent = SpanContext(parent.trace_id, span_id, True, flags, parent.trace_state)
                context = trace.set_span_in_context(NonRecordingSpan(parent), context)
            with suppress(Exception):  # A read-only subclass of dict may raise any type.
                _replace_trace_state(carrier, other_members)
            is_kept = _find_member(carrier, getter) is not None
            parent.__dict__[BREADCRUMB_KEY] = member[1] + _KEPT_SUFFIX if is_kept else member[1]
        return context

    def _format_breadcrumb(self, span_id: str, call_id: str, kind: int) -> str:
        """Return an empty string for a client span while there is no token: its span alone matches its call."""
        if token := self._agent.token:
            return f"2:{span_id}:{call_id}:{token}{'' if kind == CLIENT else ':m'}"
        return "" if kind == CLIENT else format_breadcrumb_without_host(span_id, call_id)

    def _is_external(self, span: trace.Span) -> bool:
        pattern = self._agent.external_addresses
        if pattern is None:
            return False
        host, port = _get_address(getattr(span, "attributes", {}))
        return bool(host and (pattern.search(host) or pattern.search(f"{host}:{port}")))


def _find_recorded_parent_id(parent: SpanContext, breadcrumb: str) -> int:
    """A proxy may replace the parent of an unsampled request by a span that it does not record."""
    caller_span = None if parent.trace_flags.sampled else _CALLER_SPAN_PATTERN.match(breadcrumb)
    return int(caller_span[1], 16) if caller_span else parent.span_id


def _get_address(attributes: Mapping[str, object]) -> tuple[str, object]:
    if host := attributes.get("server.address") or attributes.get("net.peer.name"):
        return str(host).lower(), attributes.get("server.port") or attributes.get("net.peer.port")
    return parse_address(str(attributes.get("url.full") or attributes.get("http.url") or ""))


def _remove_member(header: str) -> str:
    return _MEMBER_PATTERN.sub("", header).lstrip(",")


def _find_member(carrier: Any, getter: Getter[Any]) -> re.Match[str] | None:
    values = getter.get(carrier, "tracestate")
    return _MEMBER_PATTERN.search(",".join(map(str, values))) if values else None


def _replace_trace_state(carrier: object, header: str) -> None:
    """Edit a dict, a WSGI environment or an ASGI scope, so that forwarded headers have no breadcrumb."""
    if not isinstance(carrier, dict):
        return
    for name in ("tracestate", "HTTP_TRACESTATE"):
        if isinstance(carrier.get(name), str):
            carrier[name] = header
    if "asgi" in carrier:
        others = [pair for pair in carrier["headers"] if pair[0] != b"tracestate"]
        carrier["headers"] = [*others, (b"tracestate", header.encode())] if header else others
