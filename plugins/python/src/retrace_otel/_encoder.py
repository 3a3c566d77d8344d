"""Encodes spans as OTLP. It gives the same messages as the SDK's encoder, and its lower cost pays for the records.

The SDK's encoder hashes the resource for each span and copies every message into its parent. This one fills the
messages in place, and leaves the less common spans to the SDK.
"""

from typing import Any

from opentelemetry.exporter.otlp.proto.common.trace_encoder import encode_spans
from opentelemetry.proto.trace.v1.trace_pb2 import ScopeSpans, Span, SpanFlags, TracesData
from opentelemetry.sdk.trace import ReadableSpan

_MAX_TEMPLATE_COUNT = 256
_VALUE_FIELDS = {str: "string_value", int: "int_value", bool: "bool_value", float: "double_value"}
_LOCAL_PARENT_FLAGS: int = SpanFlags.SPAN_FLAGS_CONTEXT_HAS_IS_REMOTE_MASK
_REMOTE_PARENT_FLAGS = _LOCAL_PARENT_FLAGS | SpanFlags.SPAN_FLAGS_CONTEXT_IS_REMOTE_MASK


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        # A request with no spans, by the identities of its resource and scope. The span keeps both objects alive.
        self._templates: dict[tuple[int, int], tuple[bytes, ReadableSpan]] = {}

    def encode_request(self, spans: list[ReadableSpan]) -> bytes:
        groups: dict[tuple[int, int], list[ReadableSpan]] = {}
        for span in spans:
            groups.setdefault((id(span.resource), id(span.instrumentation_scope)), []).append(span)
        parts, other_spans = [], []
        for key, group in groups.items():
            request = TracesData.FromString(self._get_template(key, group[0]))
            messages = request.resource_spans[0].scope_spans[0]
            other_spans += [span for span in group if not _add_simple_span(messages, span)]
            parts.append(request.SerializeToString())
        if other_spans:
            parts.append(encode_spans(other_spans).SerializeToString())
        return b"".join(parts)

    def _get_template(self, key: tuple[int, int], span: ReadableSpan) -> bytes:
        if key not in self._templates:
            if len(self._templates) >= _MAX_TEMPLATE_COUNT:
                self._templates.clear()
            request = encode_spans([span])
            del request.resource_spans[0].scope_spans[0].spans[:]
            self._templates[key] = request.SerializeToString(), span
        return self._templates[key][0]


def _add_simple_span(messages: ScopeSpans, span: ReadableSpan) -> bool:
    """Add `span` to `messages`. Return False instead if it has an event, a link or a complex or invalid value."""
    if span.events or span.links:
        return False
    context, parent, status = span.context, span.parent, span.status
    message: Span = messages.spans.add(
        trace_id=context.trace_id.to_bytes(16, "big"),
        span_id=context.span_id.to_bytes(8, "big"),
        parent_span_id=parent.span_id.to_bytes(8, "big") if parent else b"",
        trace_state=context.trace_state.to_header() if context.trace_state else "",
        flags=_REMOTE_PARENT_FLAGS if parent and parent.is_remote else _LOCAL_PARENT_FLAGS,
        name=span.name,
        kind=span.kind.value + 1,
        start_time_unix_nano=span.start_time,
        end_time_unix_nano=span.end_time,
        dropped_attributes_count=span.dropped_attributes,
        dropped_events_count=span.dropped_events,
        dropped_links_count=span.dropped_links,
        status={"code": status.status_code.value, "message": status.description},
    )
    add_attribute = message.attributes.add
    attributes: Any = span.attributes
    try:
        for key, value in attributes.copy().items():  # The copy is a dict, which iterates faster.
            setattr(add_attribute(key=key).value, _VALUE_FIELDS[type(value)], value)
    except (KeyError, ValueError):
        del messages.spans[-1]
        return False
    return True
