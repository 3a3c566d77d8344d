"""Sends the breadcrumb in W3C Trace Context headers, beside the headers of the service's own propagators."""

import re
from collections.abc import Mapping
from typing import Any

from opentelemetry import trace
from opentelemetry.context import Context
from opentelemetry.propagators.textmap import Getter, Setter, TextMapPropagator, default_getter, default_setter
from opentelemetry.trace import NonRecordingSpan, SpanContext, TraceFlags
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

from retrace_otel._agent import PropagationSettings, parse_address
from retrace_otel._visits import BREADCRUMB_KEY, CLIENT, TRACE_STATE_KEY, VisitProcessor

_MAX_MEMBER_COUNT = 32
_UNSAMPLED_SUFFIX = ":u"
_MEMBER_PATTERN = re.compile(rf"(?:^|,)\s*{TRACE_STATE_KEY}=([!-+\--~]{{0,256}})[^,]*")
_TRACE_CONTEXT = TraceContextTextMapPropagator()


class _TraceStateOverride(Getter[Any]):
    def __init__(self, delegate: Getter[Any], trace_state: str) -> None:
        self._delegate = delegate
        self._values = [trace_state] if trace_state else None

    def get(self, carrier: Any, key: str) -> list[str] | None:
        return self._values if key == "tracestate" else self._delegate.get(carrier, key)

    def keys(self, carrier: Any) -> list[str]:
        return self._delegate.keys(carrier)


class BreadcrumbPropagator(TextMapPropagator):
    def __init__(self, delegate: TextMapPropagator, processor: VisitProcessor, settings: PropagationSettings) -> None:
        self._delegate = delegate
        self._processor = processor
        self._settings = settings

    @property
    def fields(self) -> set[str]:
        return self._delegate.fields | _TRACE_CONTEXT.fields

    def inject(self, carrier: Any, context: Context | None = None, setter: Setter[Any] = default_setter) -> None:
        headers: dict[str, Any] = {}  # Some setters append, so each header is set only once.
        self._delegate.inject(headers, context)
        span = trace.get_current_span(context)
        span_context = span.get_span_context()
        if span_context.is_valid:
            span_id, flags = f"{span_context.span_id:016x}", int(span_context.trace_flags)
            is_repeated = isinstance(carrier, dict) and span_id in str(carrier.get("traceparent"))
            call_id, kind = self._processor.record_call(span_context, span_id, is_repeated)
            state = span_context.trace_state
            members = [f"{key}={state[key]}" for key in state if key != TRACE_STATE_KEY]
            if not self._is_external(span):
                if token := self._settings.token:
                    suffix = "" if kind == CLIENT else ":m"
                    suffix += "" if flags & TraceFlags.SAMPLED else _UNSAMPLED_SUFFIX
                    members.insert(0, f"{TRACE_STATE_KEY}=2:{span_id}:{call_id}:{token}{suffix}")
                flags |= TraceFlags.SAMPLED
            headers["traceparent"] = f"00-{span_context.trace_id:032x}-{span_id}-{flags:02x}"
            headers["tracestate"] = ",".join(members[:_MAX_MEMBER_COUNT])
        for key, value in headers.items():
            if value:
                setter.set(carrier, key, value)

    def extract(self, carrier: Any, context: Context | None = None, getter: Getter[Any] = default_getter) -> Context:
        values = getter.get(carrier, "tracestate")
        member = _MEMBER_PATTERN.search(",".join(map(str, values))) if values else None
        if member is None:
            return self._delegate.extract(carrier, context, getter)
        other_members = _remove_member(member.string)
        getter = _TraceStateOverride(getter, other_members)
        context = self._delegate.extract(carrier, context, getter)
        parent = trace.get_current_span(context).get_span_context()
        if not parent.is_remote or (other_members and not parent.trace_state):
            # The service's propagators lack Trace Context, or another one, such as B3, has replaced its parent.
            context = _TRACE_CONTEXT.extract(carrier, context, getter)
            parent = trace.get_current_span(context).get_span_context()
        _remove_inbound_breadcrumb(carrier)
        if parent.is_remote:
            if member[1].endswith(_UNSAMPLED_SUFFIX):
                flags = TraceFlags(parent.trace_flags & ~TraceFlags.SAMPLED)
                parent = SpanContext(parent.trace_id, parent.span_id, True, flags, parent.trace_state)
                context = trace.set_span_in_context(NonRecordingSpan(parent), context)
            parent.__dict__[BREADCRUMB_KEY] = member[1]
        return context

    def _is_external(self, span: trace.Span) -> bool:
        pattern = self._settings.external_addresses
        if pattern is None:
            return False
        host, port = _get_address(getattr(span, "attributes", {}))
        return bool(host and (pattern.search(host) or pattern.search(f"{host}:{port}")))


def _get_address(attributes: Mapping[str, object]) -> tuple[str, object]:
    if host := attributes.get("server.address") or attributes.get("net.peer.name"):
        return str(host).lower(), attributes.get("server.port") or attributes.get("net.peer.port")
    return parse_address(str(attributes.get("url.full") or attributes.get("http.url") or ""))


def _remove_member(header: str) -> str:
    return _MEMBER_PATTERN.sub("", header).lstrip(",")


def _remove_inbound_breadcrumb(carrier: object) -> None:
    """Edit a WSGI environment or an ASGI scope, so that a service that forwards its headers sends no breadcrumb."""
    if not isinstance(carrier, dict):
        return
    if "HTTP_TRACESTATE" in carrier:
        carrier["HTTP_TRACESTATE"] = _remove_member(carrier["HTTP_TRACESTATE"])
    elif "asgi" in carrier:
        carrier["headers"] = [
            (key, _remove_member(value.decode("latin-1")).encode("latin-1") if key == b"tracestate" else value)
            for key, value in carrier["headers"]
        ]
