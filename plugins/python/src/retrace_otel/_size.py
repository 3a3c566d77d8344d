"""Estimates the memory of a span, which bounds the export queue and each request."""

from collections.abc import Mapping
from typing import Any

from opentelemetry.sdk.trace import ReadableSpan

_ENTRY_BYTES = 32  # Of a value, event or link, without its text.


def estimate_span_bytes(span: ReadableSpan) -> int:
    byte_count = _estimate_bytes((span.name, span.status.description)) + _estimate_attribute_bytes(span.attributes)
    for event in span.events:
        byte_count += _estimate_bytes((event.name, event.attributes))
    for link in span.links:
        byte_count += _estimate_bytes(link.attributes)
    return byte_count


def _estimate_attribute_bytes(attributes: Any) -> int:
    byte_count = 0
    for key, value in attributes.copy().items():  # The copy is a dict, which iterates faster.
        byte_count += len(key) + (_ENTRY_BYTES + len(value) if type(value) is str else _estimate_bytes(value))
    return byte_count


def _estimate_bytes(value: object) -> int:
    if value is None or isinstance(value, (int, float)):
        return _ENTRY_BYTES
    if isinstance(value, (str, bytes)):
        return _ENTRY_BYTES + len(value)
    if isinstance(value, (tuple, list)):
        return _ENTRY_BYTES + sum(map(_estimate_bytes, value))
    return _estimate_bytes(list(value.items())) if isinstance(value, Mapping) else _ENTRY_BYTES
