"""Takes spans and lines from the service's threads, which never wait for the agent.

They go to the queue if there is one with space, and else to the backlog, which QueueClient moves to the queue or
Exporter sends as OTLP.

Invariants: a record goes to the subqueue only while the backlog is empty, so both keep their order. Each visit is known
to the agent from the subqueue, the lane, the word `backlog since` or Presence. Over OTLP it is known from VisitStream,
if that is open.
"""

import enum
import math
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from opentelemetry.sdk.trace import ReadableSpan

from retrace_otel._agent import Agent
from retrace_otel._encoder import MAX_SPAN_BYTES, Source, SpanSizeError, encode_span
from retrace_otel._log import log_warning
from retrace_otel._presence import Presence
from retrace_otel._queue_file import DROPPED, LINE, QueueFile, encode_record
from retrace_otel._visit_stream import VisitStream

BATCH_ITEM_COUNT = 1024
# Above its size limit, an agent can close the connection before the client reads the status.
MAX_REQUEST_BYTES = 4_000_000

_DEFAULT_MAX_ITEM_COUNT = 262_144  # Small spans fill _DEFAULT_MAX_BYTES too.
_DEFAULT_MAX_BYTES = 64 << 20
_BYTES_PER_CONFIGURED_ITEM = 4096
_ITEM_OVERHEAD_BYTES = 120  # The objects that hold a record.
# Capacity beyond the limits that spans cannot use, so that the ends can count dropped spans.
_RESERVED_ITEM_COUNT = 65_536
_RESERVED_BYTES = 256 * _RESERVED_ITEM_COUNT
_MAX_SOURCE_COUNT = 1024
_DRAIN_ITEM_COUNT = 64  # It bounds the time for which a thread waits.


class Transport(enum.Enum):
    UNDECIDED = enum.auto()
    QUEUE = enum.auto()
    OTLP = enum.auto()


class Item(NamedTuple):
    """A span, a line or a flush."""

    content: bytes
    source: Source | None = None  # Only a span has one.
    start_ms: int = 0  # The Unix time of a line that announces a visit.
    flush: threading.Event | None = None  # It is set after all earlier items.


def _read_unix_ms() -> int:
    return time.time_ns() // 1_000_000


class Recorder:
    """For one process."""

    def __init__(self, agent: Agent, transport: Transport) -> None:
        # A finalizer or a signal handler can end a span while its thread holds this lock. It also guards the visits,
        # because such a call could take two locks in either order.
        self.lock = threading.RLock()
        self.transport = transport
        self.backlog: deque[Item] = deque()
        self.wakes_for_each_line = False
        self.visit_stream = VisitStream(agent, self.lock)
        self._max_item_count = agent.max_queue_size or _DEFAULT_MAX_ITEM_COUNT
        self._max_bytes = max(_DEFAULT_MAX_BYTES, agent.max_queue_size * _BYTES_PER_CONFIGURED_ITEM)
        self._byte_count = 0  # Of the backlog, and of the items that were taken but not released.
        self._sources: dict[int, Source] = {}  # By the identity of the scope.
        self._presence = Presence(agent.socket_path)
        self._file: QueueFile | None = None
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()  # Unlike an Event, it is reentrant.
        self._wakeup_position = 0  # Of the subqueue, at the latest wake-up of the agent.
        self._is_agent_wakeup_due = False
        self._waiting_start_count = 0  # Of the items with a start_ms.
        self._waiting_since_ms = 0  # At most the least start_ms, or zero if there is none.
        self._loss_time = math.inf  # On the monotonic clock. A queue has its own words.
        self._warning = ""  # Of the latest drop that is not logged.
        self._is_writing = False
        self._nested_writes: deque[tuple[Callable[[Any, Any], object], object, object]] = deque()

    def add_span(self, span: ReadableSpan) -> None:
        """Record or drop `span`. The end of its visit counts it either way. The caller holds `lock`."""
        try:
            source = self._sources.get(id(span._instrumentation_scope))
            if source is None or source.origins[0] is not span._resource:
                source = self._add_source(span)
            if self._run_write(self._write_span, source, encode_span(span)) is False:
                limits = f"RETRACE_MAX_QUEUE_SIZE={self._max_item_count} items or {self._max_bytes} bytes"
                self._warning = f"dropped spans: its backlog has {limits}"
        except SpanSizeError:
            self._warning = f"dropped a span above {MAX_SPAN_BYTES} bytes"
        except Exception as error:  # Spans hold arbitrary application values.
            self._warning = f"dropped a span that cannot be encoded: {error!r}"

    def log_drops(self) -> None:
        """The caller does not hold `lock`: a handler's own lock may be held by a thread that starts a span."""
        if warning := self._warning:
            self._warning = ""
            log_warning(warning)

    def add_line(self, line: str) -> None:
        """Record a line of a visit that the agent already knows. The caller holds `lock`."""
        self._run_write(self._write_line, line.encode(), False)

    def announce_visit(self, line: str) -> None:
        """Record the first line of a visit. The caller holds `lock`."""
        self._run_write(self._write_line, line.encode(errors="replace"), True)

    def flush(self, timeout_s: float) -> bool:
        """Wait until the agent or its queue has every earlier record, and report whether it has."""
        if self._file and not self.backlog:
            return True
        if not self._can_add_line():
            return False
        delivered = threading.Event()
        with self.lock:
            self._run_write(self._defer_item, Item(b"", flush=delivered), True)
        return delivered.wait(timeout_s)

    def wake_transport(self) -> None:
        if self._wakeups.empty():
            self._wakeups.put(None)

    def wait_for_wakeup(self, timeout_s: float | None) -> None:
        """Block the transport's thread until there is work for it."""
        with suppress(queue.Empty):
            self._wakeups.get(timeout=timeout_s if timeout_s is None else max(timeout_s, 0))

    def switch_transport(self, file: QueueFile | None) -> None:
        """Continue in `file`, or over OTLP if that is None."""
        with self.lock:
            self._run_write(self._replace_file, file, Transport.QUEUE if file else Transport.OTLP)
        self.wake_transport()

    def mark_failed_connection(self) -> None:
        with self.lock:
            self._presence.mark_failed_connection()

    def report_loss(self, since_time: float) -> None:
        """Report that records of unknown traces were lost since a monotonic time."""
        with self.lock:
            if self._file is None:
                self._loss_time = min(self._loss_time, since_time)
            elif since_time < math.inf:
                self._file.report_loss(_read_unix_ms() - math.ceil((time.monotonic() - since_time) * 1000))

    def take_loss(self) -> float:
        with self.lock:
            since_time, self._loss_time = self._loss_time, math.inf
        return since_time

    def drain_backlog(self) -> bool:
        """Move some of the backlog to the queue, and report whether any has moved."""
        moved: list[Item] = []
        with self.lock:
            self._run_write(self._move_items, moved, _DRAIN_ITEM_COUNT)
        for item in moved:
            if item.flush:
                item.flush.set()
        return bool(moved)

    def claim_agent_wakeup(self) -> bool:
        """Report, once, that the agent should read the queue now."""
        with self.lock:
            if self._file and self.backlog:
                self._request_agent_wakeup(self._file, 1)
            is_due, self._is_agent_wakeup_due = self._is_agent_wakeup_due, False
        return is_due

    def take_items(self, max_count: int) -> list[Item]:
        """Remove items for an OTLP request: at least one, if `max_count` is positive."""
        items: list[Item] = []
        byte_count = 0
        for _ in range(max_count):
            byte_count += len(self.backlog[0].content)
            if items and byte_count > MAX_REQUEST_BYTES:
                break
            items.append(self.backlog.popleft())
        return items

    def release_items(self, items: list[Item]) -> None:
        byte_count = sum(_ITEM_OVERHEAD_BYTES + len(item.content) for item in items)
        with self.lock:
            self._byte_count -= byte_count

    def close_in_child(self) -> None:
        """Close the copies of the parent's descriptors. Another thread of the parent may have held `lock`."""
        self._file = None
        self.transport = Transport.OTLP  # No thread serves this backlog.
        self.backlog.clear()
        self._presence.close()
        self.visit_stream.close()

    def _add_source(self, span: ReadableSpan) -> Source:
        if len(self._sources) >= _MAX_SOURCE_COUNT:
            self._sources.clear()
        source = self._sources[id(span.instrumentation_scope)] = Source(span.resource, span.instrumentation_scope)
        return source

    def _run_write(self, write: Callable[[Any, Any], object], first: object, second: object) -> object:
        """Call `write`, or return None and postpone that if this call has interrupted another."""
        if self._is_writing:
            self._nested_writes.append((write, first, second))
            return None
        try:
            self._is_writing = True
            return write(first, second)
        finally:
            try:
                while self._nested_writes:
                    write, first, second = self._nested_writes.popleft()
                    write(first, second)
            finally:
                self._is_writing = False

    def _write_span(self, source: Source, span: bytes) -> bool:
        file = self._file
        if file and not self.backlog and file.write_small_span(source, span):
            if file.subqueue.position - self._wakeup_position >= file.wakeup_bytes:
                self._request_agent_wakeup(file, 0)
            return True
        if len(self.backlog) >= self._max_item_count or self._byte_count + len(span) > self._max_bytes:
            return False
        self._defer_item(Item(span, source), False)
        return True

    def _write_line(self, line: bytes, is_first: bool) -> None:
        if file := self._file:
            record = encode_record(LINE, line)
            if not self.backlog and file.subqueue.write_record(record):
                return
            if is_first and file.lane.write_record(record):
                return
        elif is_first and line.startswith(b"S"):
            self.visit_stream.write_line(line)
        if not self._can_add_line():
            self._report_dropped_line(line)
            return
        start_ms = 0
        if is_first and self.transport is not Transport.OTLP:
            start_ms = _read_unix_ms()
            if not self._waiting_start_count:
                self._set_waiting_since(start_ms)
            self._waiting_start_count += 1
        self._defer_item(Item(line, None, start_ms), self.wakes_for_each_line)

    def _can_add_line(self) -> bool:
        return (
            len(self.backlog) < self._max_item_count + _RESERVED_ITEM_COUNT
            and self._byte_count < self._max_bytes + _RESERVED_BYTES
        )

    def _defer_item(self, item: Item, is_urgent: bool) -> None:
        self._byte_count += _ITEM_OVERHEAD_BYTES + len(item.content)
        self.backlog.append(item)
        if self.transport is Transport.UNDECIDED and item.flush is None:
            self._presence.announce_records()
        if self._file:
            has_work = len(self.backlog) == 1
        else:
            has_work = len(self.backlog) >= BATCH_ITEM_COUNT or self._byte_count > MAX_REQUEST_BYTES
        if is_urgent or has_work:
            self.wake_transport()

    def _move_items(self, moved: list[Item], max_count: int) -> None:
        while (file := self._file) and self.backlog and len(moved) < max_count:
            item = self.backlog[0]
            if item.source:
                if not file.write_span(item.source, item.content):
                    return
            elif not item.flush and not file.subqueue.write_record(encode_record(LINE, item.content)):
                return
            moved.append(self.backlog.popleft())
            self._byte_count -= _ITEM_OVERHEAD_BYTES + len(item.content)
            if item.start_ms:
                self._waiting_start_count -= 1
                self._set_waiting_since(item.start_ms if self._waiting_start_count else 0)
            self._request_agent_wakeup(file, file.wakeup_bytes)

    def _request_agent_wakeup(self, file: QueueFile, min_bytes: int) -> None:
        if file.subqueue.position - self._wakeup_position >= min_bytes:
            self._wakeup_position = file.subqueue.position
            self._is_agent_wakeup_due = True
            self.wake_transport()

    def _replace_file(self, file: QueueFile | None, transport: Transport) -> None:
        self._file, self.transport, self._wakeup_position = file, transport, 0
        if file:
            file.set_backlog_since(self._waiting_since_ms)
            self.report_loss(self.take_loss())
        self._presence.withdraw_records()

    def _set_waiting_since(self, unix_ms: int) -> None:
        self._waiting_since_ms = unix_ms
        if self._file:
            self._file.set_backlog_since(unix_ms)

    def _report_dropped_line(self, line: bytes) -> None:
        kind, trace_id, visit_id, _ = line.split(b" ", 3)
        ids = bytes.fromhex((trace_id + visit_id if kind == b"E" else trace_id).decode())
        if not (self._file and self._file.lane.write_record(encode_record(DROPPED, ids))):
            self.report_loss(time.monotonic())
