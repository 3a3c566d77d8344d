"""Encodes spans as OTLP. It gives the same messages as the SDK's encoder, at a tenth of the cost.

Field numbers are those of opentelemetry/proto/trace/v1/trace.proto. A tag is its field number times 8, plus 0 for a
varint, 1 for 8 bytes, 2 for a length and 5 for 4 bytes.
"""

import struct
from collections.abc import Mapping, Sequence
from typing import Any

from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.trace import SpanContext, StatusCode

MAX_SPAN_BYTES = 4_000_000

_MAX_CACHE_SIZE = 4096
_MAX_CACHED_BYTES = 256
_MAX_SHORT_BYTES = 123  # Of a key and a value whose attribute has a length of one byte.
_HAS_IS_REMOTE_FLAG, _IS_REMOTE_FLAG = 0x100, 0x200
_SMALL_VARINTS = [bytes([number]) for number in range(0x80)]
_UNSET = StatusCode.UNSET
_UNSET_STATUS = b"\x7a\x00"

_pack_ids = struct.Struct(">2s16s2sQ").pack
_pack_ids_with_parent = struct.Struct(">2s16s2sQ2sQ").pack
_pack_fixed_fields = struct.Struct("<BBBQBQ2sI").pack
_pack_double = struct.Struct("<d").pack


class SpanSizeError(ValueError):
    """A span would have more than MAX_SPAN_BYTES."""


def encode_varint(number: int) -> bytes:
    if number < 0x80:
        return _SMALL_VARINTS[number]
    if number < 0x4000:
        return (number & 0x7F | 0x80 | number >> 7 << 8).to_bytes(2, "little")
    encoded = []
    while number >= 0x80:
        encoded.append(number & 0x7F | 0x80)
        number >>= 7
    encoded.append(number)
    return bytes(encoded)


def encode_field(tag: bytes, content: bytes) -> bytes:
    return b"".join((tag, encode_varint(len(content)), content))


def _encode_text(tag: bytes, text: str | None) -> bytes:
    if not text:
        return b""
    if len(text) > MAX_SPAN_BYTES:
        raise SpanSizeError
    return encode_field(tag, text.encode())


def _encode_count(tag: bytes, count: int) -> bytes:
    return tag + encode_varint(count) if count else b""


def _encode_int64(number: int) -> bytes:
    if not -(2**63) <= number < 2**63:
        raise ValueError("an integer is outside the range of int64")
    return encode_varint(number & 0xFFFFFFFFFFFFFFFF)


def _encode_value(value: object) -> bytes:
    """Return the fields of an AnyValue."""
    if isinstance(value, str):
        return _encode_text(b"\x0a", value) or b"\x0a\x00"
    if isinstance(value, bool):
        return b"\x10\x01" if value else b"\x10\x00"
    if isinstance(value, int):
        return b"\x18" + _encode_int64(value)
    if isinstance(value, float):
        return b"\x21" + _pack_double(value)
    if isinstance(value, bytes):
        return encode_field(b"\x3a", value)
    if isinstance(value, Sequence):
        return encode_field(b"\x2a", b"".join([encode_field(b"\x0a", _encode_value(element)) for element in value]))
    if isinstance(value, Mapping):
        return encode_field(b"\x32", b"".join([_encode_entry(b"\x0a", str(key), value[key]) for key in value]))
    if value is None:
        return b""
    raise TypeError(f"an attribute has the type {type(value)}")


def _encode_entry(tag: bytes, key: str, value: object) -> bytes:
    return encode_field(tag, _encode_text(b"\x0a", key) + encode_field(b"\x12", _encode_value(value)))


def encode_attributes(tag: bytes, attributes: Mapping[str, object] | None) -> bytes:
    """Skip each attribute that OTLP cannot represent, as the SDK does."""
    parts = []
    for key, value in attributes.items() if attributes else ():
        try:
            parts.append(_encode_entry(tag, str(key), value))
        except SpanSizeError:
            raise
        except (TypeError, ValueError):
            continue
    return b"".join(parts)


# By key: the latest value of a span's attribute and its encoding. Many are constants, such as a method or a host.
_latest_attributes: dict[str, tuple[object, bytes]] = {}
_NO_ATTRIBUTE = object(), b""
_key_fields: dict[str, bytes] = {}
_encoded_names: dict[str, bytes] = {}


def _encode_span_attribute(key: str, value: object) -> bytes:
    """Is `encode_attributes` for one attribute, with fewer calls if it is short and has a common type."""
    key_field = _key_fields.get(key) or _add_key(key)
    if type(value) is str and (size := len(value)) + len(key_field) <= _MAX_SHORT_BYTES and value.isascii():
        encoded = b"\x4a%c%b\x12%c\x0a%c%b" % (len(key_field) + size + 4, key_field, size + 2, size, value.encode())
    elif type(value) is int and 0 <= value < 2**63 and len(key_field) + 9 <= _MAX_SHORT_BYTES:
        varint = encode_varint(value)
        encoded = b"\x4a%c%b\x12%c\x18%b" % (len(key_field) + len(varint) + 3, key_field, len(varint) + 1, varint)
    else:
        encoded = encode_attributes(b"\x4a", {key: value})
        if not 0 < len(encoded) <= _MAX_CACHED_BYTES:
            return encoded
    _latest_attributes[key] = value, encoded
    return encoded


def _add_key(key: str) -> bytes:
    if len(_key_fields) >= _MAX_CACHE_SIZE:
        _key_fields.clear()
        _latest_attributes.clear()
    field = encode_field(b"\x0a", str(key).encode(errors="replace"))
    if len(field) <= _MAX_CACHED_BYTES:
        _key_fields[key] = field
    return field


def _add_name(name: str) -> bytes:
    if len(_encoded_names) >= _MAX_CACHE_SIZE:
        _encoded_names.clear()
    if len(field := _encode_text(b"\x2a", name)) <= _MAX_CACHED_BYTES:
        _encoded_names[name] = field
    return field


def _encode_ids(context: SpanContext) -> bytes:
    return _pack_ids(b"\x0a\x10", context.trace_id.to_bytes(16, "big"), b"\x12\x08", context.span_id)


def _append_rare_fields(parts: list[bytes], span: ReadableSpan) -> None:
    parts.append(_encode_count(b"\x50", span.dropped_attributes))
    for event in span.events:
        fields = b"\x09" + event.timestamp.to_bytes(8, "little") + _encode_text(b"\x12", event.name)
        fields += encode_attributes(b"\x1a", event.attributes) + _encode_count(b"\x20", event.dropped_attributes)
        parts.append(encode_field(b"\x5a", fields))
    parts.append(_encode_count(b"\x60", span.dropped_events))
    for link in span.links:
        flags = _HAS_IS_REMOTE_FLAG | _IS_REMOTE_FLAG if link.context.is_remote else _HAS_IS_REMOTE_FLAG
        fields = _encode_ids(link.context) + encode_attributes(b"\x22", link.attributes)
        fields += _encode_count(b"\x28", link.dropped_attributes) + b"\x35" + flags.to_bytes(4, "little")
        parts.append(encode_field(b"\x6a", fields))
    parts.append(_encode_count(b"\x70", span.dropped_links))


def encode_span(span: Any) -> bytes:
    """Return the fields of a ReadableSpan, with the trace ID first. Its private attributes save a call each."""
    trace_id, span_id, _, _, trace_state, _ = span._context
    parent, attributes, status = span._parent, span._attributes, span._status
    flags = _HAS_IS_REMOTE_FLAG
    if parent is None:
        ids = _pack_ids(b"\x0a\x10", trace_id.to_bytes(16, "big"), b"\x12\x08", span_id)
    else:
        ids = _pack_ids_with_parent(
            b"\x0a\x10", trace_id.to_bytes(16, "big"), b"\x12\x08", span_id, b"\x22\x08", parent[1]
        )
        if parent[2]:
            flags |= _IS_REMOTE_FLAG
    kind = span._kind._value_ + 1
    parts = [
        ids,
        _pack_fixed_fields(0x30, kind, 0x39, span._start_time, 0x41, span._end_time, b"\x85\x01", flags),
        _encoded_names.get(span._name) or _add_name(span._name),
    ]
    if trace_state._dict:
        parts.append(_encode_text(b"\x1a", trace_state.to_header()))
    if type(attributes) is not dict:  # Only a DirectSpan with no event and no link has a dict.
        if attributes.dropped or span._events or span._links or span._events.dropped or span._links.dropped:
            _append_rare_fields(parts, span)
        attributes = attributes.copy()
    for key, value in attributes.items():
        latest_value, encoded = _latest_attributes.get(key, _NO_ATTRIBUTE)
        parts.append(encoded if latest_value is value else _encode_span_attribute(key, value))
    if status._status_code is _UNSET:
        parts.append(_UNSET_STATUS)
    else:
        fields = _encode_text(b"\x12", status.description) + _encode_count(b"\x18", status.status_code.value)
        parts.append(encode_field(b"\x7a", fields))
    if len(encoded := b"".join(parts)) > MAX_SPAN_BYTES:
        raise SpanSizeError
    return encoded


class Source:
    """A resource and a scope, as the other fields of ResourceSpans and ScopeSpans."""

    def __init__(self, resource: Any, scope: Any) -> None:
        self.origins = resource, scope  # It keeps their identities unique.
        self.resource = encode_field(b"\x0a", encode_attributes(b"\x0a", resource.attributes))
        self.resource += _encode_text(b"\x1a", resource.schema_url)
        self.scope = b""
        if scope is not None:
            fields = _encode_text(b"\x0a", scope.name) + _encode_text(b"\x12", scope.version)
            self.scope = encode_field(b"\x0a", fields + encode_attributes(b"\x1a", scope.attributes))
            self.scope += _encode_text(b"\x1a", scope.schema_url)
        self.table_file: object = None  # The queue that table_offset refers to.
        self.table_offset = 0


def encode_request(spans: list[tuple[Source, bytes]]) -> bytes:
    groups: dict[bytes, dict[bytes, list[bytes]]] = {}
    for source, span in spans:
        fields = groups.setdefault(source.resource, {}).setdefault(source.scope, [source.scope])
        fields += b"\x12", encode_varint(len(span)), span
    parts = []
    for resource, scopes in groups.items():
        scope_spans = [encode_field(b"\x12", b"".join(fields)) for fields in scopes.values()]
        parts.append(encode_field(b"\x0a", b"".join([resource, *scope_spans])))
    return b"".join(parts)


def encode_marker(records: bytes) -> bytes:
    """Return the marker span of docs/formats/counted-visits.md."""
    value = encode_field(b"\x12", encode_field(b"\x0a", records))
    attribute = encode_field(b"\x4a", encode_field(b"\x0a", b"retrace.records") + value)
    return _encode_ids(SpanContext(trace_id=1, span_id=1, is_remote=False)) + attribute
