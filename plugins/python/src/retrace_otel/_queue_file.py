"""The client's end of a named queue of docs/formats/queue.md. The Recorder's lock guards it."""

import mmap
import os
import struct
import threading
from zlib import crc32

from retrace_otel._encoder import Source, encode_varint

SPAN, FIRST_FRAGMENT, MIDDLE_FRAGMENT, LAST_FRAGMENT, LINE, DROPPED = 1, 3, 4, 5, 6, 9  # Kinds of records.

_MAGIC, _VERSION = b"RTRQ", 2
_BACKLOG_SINCE_OFFSET, _LOSS_SINCE_OFFSET, _LOSS_COUNT_OFFSET, _REPORTED_LOSS_COUNT_OFFSET = 88, 96, 104, 112
_SUBQUEUE_TAIL_OFFSET, _LANE_TAIL_OFFSET = 200, 4296
_SOURCE_TABLE_OFFSET, _SOURCE_TABLE_BYTES = 8192, 16384
_SUBQUEUE_OFFSET = _SOURCE_TABLE_OFFSET + _SOURCE_TABLE_BYTES
_INLINE_SOURCE = 0xFFFF
_MAX_INLINE_SOURCE_BYTES = 256 << 10
_MAX_PAYLOAD_BYTES = 16 << 10
_SPAN_PREFIX_BYTES = 18
_MAX_WAKEUP_BYTES = 1 << 20
_CHECK_MULTIPLIER = 0x9E3779B1
_FRAME_MAGIC = 0x07000008
_UINT32_MASK = 0xFFFFFFFF

_WORD = struct.Struct("<II")
_pack_frame_header = struct.Struct("<III").pack
_pack_span_prefix = struct.Struct("<I16sH").pack


def encode_record(kind: int, payload: bytes) -> bytes:
    return (kind << 24 | len(payload)).to_bytes(4, "little") + payload


def _read_word(mapping: mmap.mmap, offset: int) -> int | None:
    """Return None while the agent is writing the word."""
    value: int
    value, check = _WORD.unpack_from(mapping, offset)
    return value if value * _CHECK_MULTIPLIER & _UINT32_MASK == check else None


def _order_writes() -> None:
    """Make earlier writes visible before later ones, as the release of a lock and its next acquisition do on arm64."""
    lock = threading.Lock()
    for _ in range(2):
        with lock:
            pass


class Ring:
    """A circular buffer of frames."""

    def __init__(self, mapping: mmap.mmap, queue_id: int, tail_offset: int, data_offset: int, capacity: int) -> None:
        self._mapping = mapping
        self._queue_id = queue_id
        self._tail_offset = tail_offset
        self._data_offset = data_offset
        self._capacity = capacity
        self._limit = capacity  # A position up to which the ring is known to be free.
        self.position = 0

    def write_record(self, record: bytes) -> bool:
        """Publish `record`, and report whether it fits."""
        position, capacity, mapping = self.position, self._capacity, self._mapping
        check = (crc32(record) ^ self._queue_id ^ position) & _UINT32_MASK
        frame = _pack_frame_header(_FRAME_MAGIC, len(record), check) + record
        size = len(frame)
        if position + size > self._limit:
            if (tail := _read_word(mapping, self._tail_offset)) is not None:
                self._limit = position - (position - tail & _UINT32_MASK) + capacity
            if position + size > self._limit:
                return False
        offset, start = position % capacity, self._data_offset
        # CPython runs a signal handler only at a call or a loop, so its exception cannot separate these statements.
        if (wrapped_size := offset + size - capacity) > 0:
            mapping[start : start + wrapped_size] = frame[-wrapped_size:]
            mapping[start + offset : start + capacity] = frame[:-wrapped_size]
        else:
            mapping[start + offset : start + offset + size] = frame
        self.position = position + size
        return True


class QueueFile:
    def __init__(self, queue_id: int, path: bytes) -> None:
        """Open an empty queue. An exception may contain the secret `path`."""
        self.id = queue_id
        self._liveness = open(path + b".alive", "r+b", buffering=0)  # noqa: SIM115
        descriptor = os.open(path, os.O_RDWR)
        try:
            self._mapping = mmap.mmap(descriptor, 0)
        finally:
            os.close(descriptor)
        magic, version, subqueue_count, capacity, lane_capacity = struct.unpack_from("<4sIIII", self._mapping)
        if (magic, version, subqueue_count) != (_MAGIC, _VERSION, 1):
            raise ValueError("the queue has an unknown format")
        self.subqueue = Ring(self._mapping, queue_id, _SUBQUEUE_TAIL_OFFSET, _SUBQUEUE_OFFSET, capacity)
        self.lane = Ring(self._mapping, queue_id, _LANE_TAIL_OFFSET, _SUBQUEUE_OFFSET + capacity, lane_capacity)
        self.wakeup_bytes = min(capacity // 4, _MAX_WAKEUP_BYTES)  # What a client writes between two wake-ups.
        self._table_resource: bytes | None = None
        self._table_bytes = 0
        self._loss_count = self._loss_ms = 0
        self._fragments: list[bytes] = []  # The rest of a span that is partly written, in reverse order.

    def write_small_span(self, source: Source, span: bytes) -> bool:
        """Publish a span that fits in one record. Return False for any other."""
        if source.table_file is not self:
            self._register_source(source)
        payload_bytes = _SPAN_PREFIX_BYTES + len(span)
        if payload_bytes > _MAX_PAYLOAD_BYTES or source.table_offset == _INLINE_SOURCE:
            return False
        prefix = _pack_span_prefix(SPAN << 24 | payload_bytes, span[2:18], source.table_offset)
        return self.subqueue.write_record(prefix + span)

    def write_span(self, source: Source, span: bytes) -> bool:
        """Publish as much of a span as fits, and report whether that was the rest. If not, the same call is next."""
        if not self._fragments:
            self._fragments = self._split_span(source, span)[::-1]
        while self._fragments and self.subqueue.write_record(self._fragments[-1]):
            self._fragments.pop()
        return not self._fragments

    def set_backlog_since(self, unix_ms: int) -> None:
        """Publish the time of the oldest start in the backlog, or zero for none."""
        self._write_word(_BACKLOG_SINCE_OFFSET, unix_ms and (unix_ms & _UINT32_MASK or 1))

    def report_loss(self, unix_ms: int) -> None:
        """Report that records of unknown traces were lost since a time."""
        is_earlier_reported = _read_word(self._mapping, _REPORTED_LOSS_COUNT_OFFSET) == self._loss_count
        if is_earlier_reported or not self._loss_ms or unix_ms < self._loss_ms:
            self._loss_ms = unix_ms
            self._write_word(_LOSS_SINCE_OFFSET, unix_ms & _UINT32_MASK or 1)
        self._loss_count = self._loss_count + 1 & _UINT32_MASK
        self._write_word(_LOSS_COUNT_OFFSET, self._loss_count)

    def close(self) -> None:
        self._mapping.close()
        self._liveness.close()

    def _split_span(self, source: Source, span: bytes) -> list[bytes]:
        if source.table_file is not self:
            self._register_source(source)
        parts = [span[2:18], source.table_offset.to_bytes(2, "little")]
        if source.table_offset == _INLINE_SOURCE:
            if len(source.resource) + len(source.scope) > _MAX_INLINE_SOURCE_BYTES:
                return []  # The span is dropped, which the end of its visit shows.
            parts += encode_varint(len(source.resource)), source.resource
            parts += encode_varint(len(source.scope)), source.scope
        payload = b"".join([*parts, span])
        pieces = [payload[start : start + _MAX_PAYLOAD_BYTES] for start in range(0, len(payload), _MAX_PAYLOAD_BYTES)]
        kinds = [SPAN] if len(pieces) == 1 else [FIRST_FRAGMENT, *[MIDDLE_FRAGMENT] * (len(pieces) - 2), LAST_FRAGMENT]
        return list(map(encode_record, kinds, pieces))

    def _register_source(self, source: Source) -> None:
        if self._table_resource is None and self._append_entry(source.resource) != _INLINE_SOURCE:
            self._table_resource = source.resource
        has_resource = source.resource == self._table_resource
        source.table_offset = self._append_entry(source.scope) if has_resource else _INLINE_SOURCE
        source.table_file = self

    def _append_entry(self, fields: bytes) -> int:
        entry, offset = encode_varint(len(fields)) + fields, self._table_bytes
        if offset + len(entry) > _SOURCE_TABLE_BYTES:
            return _INLINE_SOURCE
        self._mapping[_SOURCE_TABLE_OFFSET + offset : _SOURCE_TABLE_OFFSET + offset + len(entry)] = entry
        _order_writes()  # The checksum of a frame does not cover the entry that it refers to.
        self._table_bytes += len(entry)
        return offset

    def _write_word(self, offset: int, value: int) -> None:
        _order_writes()
        # pack_into would first clear the word, and zero has a valid check.
        self._mapping[offset : offset + _WORD.size] = _WORD.pack(value, value * _CHECK_MULTIPLIER & _UINT32_MASK)
