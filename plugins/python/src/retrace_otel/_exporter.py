"""A bounded queue of spans and records, and the thread that sends them to the agent in order."""

import atexit
import logging
import math
import multiprocessing.util
import os
import threading
import time
from collections import deque

from opentelemetry.sdk.trace import ReadableSpan, TracerProvider
from opentelemetry.sdk.util.instrumentation import InstrumentationScope
from opentelemetry.trace import SpanContext

from retrace_otel._agent import FLUSH_TIMEOUT_S, REQUEST_ERRORS, Agent, AgentConnection
from retrace_otel._encoder import Encoder
from retrace_otel._fork import has_unhandled_fork, is_uwsgi_parent, register_fork_handler
from retrace_otel._inherited import InheritedVisits
from retrace_otel._size import estimate_span_bytes

EXPORT_INTERVAL_S = 0.15
SETTINGS_INTERVAL_S = 5.0
WARNING_INTERVAL_S = 60.0
# A process that records after the SDK's shutdown sends watermarks until it has been idle for this long.
EXITING_IDLE_TIMEOUT_S = 5.0
# Added to the age in an L record. The record is repeated if its delivery takes longer.
LOSS_MARGIN_S = 1.0
BATCH_ITEM_COUNT = 1024
# Above its size limit, an agent can close the connection before the client reads the status.
MAX_REQUEST_BYTES = 4_000_000
# Queue capacity beyond max_queue_size that only records may use, so that they can count the dropped spans.
RECORD_RESERVE = 65536
MIN_QUEUE_BYTES = 64 << 20
QUEUE_BYTES_PER_ITEM = 4096
# A forked child waits for its exports for at most this time plus this share of its lifetime.
CHILD_WAIT_S = 0.5
CHILD_WAIT_RATIO = 0.02

_MARKER_SCOPE = InstrumentationScope("retrace.visits")
_MARKER_CONTEXT = SpanContext(trace_id=1, span_id=1, is_remote=False)
_logger = logging.getLogger(__package__)

# A span has its estimated bytes. An event is set once all earlier items have been delivered.
_Item = tuple[ReadableSpan, int] | str | threading.Event


def _read_watermark() -> int:
    return max(time.monotonic_ns() // 1_000_000, 1)


def _count_span_bytes(batch: list[_Item]) -> int:
    return sum(item[1] for item in batch if isinstance(item, tuple))


class Exporter:
    def __init__(self, agent: Agent, provider: TracerProvider) -> None:
        self._agent = agent
        self._provider = provider
        self._max_queue_bytes = max(MIN_QUEUE_BYTES, agent.max_queue_size * QUEUE_BYTES_PER_ITEM)
        self._is_failing = False  # The latest attempt to export failed. A child inherits this.
        self._next_warning_time = 0.0
        self.parent_visits: InheritedVisits | None = None  # Set in a forked child.
        self._start_thread(is_attached=True)
        # Many children end with exec or os._exit, so a child attaches to the agent only with its first record.
        register_fork_handler(self._restart_in_child)
        atexit.register(self._flush_after_shutdown)
        # A multiprocessing child runs these finalizers instead of the atexit handlers.
        multiprocessing.util.register_after_fork(
            self, lambda _: multiprocessing.util.Finalize(None, self.flush_before_exit, exitpriority=0)
        )

    def _start_thread(self, *, is_attached: bool) -> None:
        self._queue: deque[_Item] = deque()
        self._span_bytes = 0  # Of the spans that are queued or in flight.
        self._span_bytes_lock = threading.RLock()
        self.inherited_visits = InheritedVisits()
        self._start_time, self._waited_s = time.monotonic(), 0.0
        self._wakeup = threading.Event()
        self._loss_time: float | None = None
        self._process_id = os.urandom(8).hex()
        self._sequence = 0
        self._watermark = _read_watermark()  # Of the previous round.
        self._is_attached = is_attached  # The agent expects a further request.
        self.is_attachment_confirmed = False  # The agent would report the silent exit of this process.
        self._final_export_time = math.inf  # From when an empty round is the final export. Finite after a shutdown.
        self._is_detaching = False
        self._encoder = Encoder()
        self._connection = AgentConnection(self._agent)
        if not is_uwsgi_parent():
            threading.Thread(target=self._run_loop, name="retrace-export", daemon=True).start()

    def _restart_in_child(self) -> None:
        self.parent_visits = self.inherited_visits
        self._start_thread(is_attached=False)

    def add_span(self, span: ReadableSpan) -> None:
        item_count = len(self._queue)
        if item_count >= self._agent.max_queue_size:
            self._log_warning(f"dropped spans: the queue holds RETRACE_MAX_QUEUE_SIZE={self._agent.max_queue_size}")
            return
        byte_count = estimate_span_bytes(span)
        if self._span_bytes + byte_count > self._max_queue_bytes:
            self._log_warning(f"dropped spans: the queue would hold more than {self._max_queue_bytes} bytes")
            return
        with self._span_bytes_lock:
            self._span_bytes += byte_count
        self._queue.append((span, byte_count))
        if (item_count >= BATCH_ITEM_COUNT or self._span_bytes > MAX_REQUEST_BYTES) and not self._wakeup.is_set():
            self._wakeup.set()

    def add_record(self, line: str) -> None:
        if len(self._queue) < self._agent.max_queue_size + RECORD_RESERVE:
            self._queue.append(line)
            if not self._is_attached:
                self._wakeup.set()
        elif self._loss_time is None:
            self._loss_time = time.monotonic()

    def flush(self, timeout_s: float = FLUSH_TIMEOUT_S) -> bool:
        """Wait until the agent has every item that is queued now, and report whether it has."""
        if self._agent.is_foreign or has_unhandled_fork():
            return True  # The service's own flush must neither wait nor fail.
        if len(self._queue) >= self._agent.max_queue_size + RECORD_RESERVE:
            return False
        delivered = threading.Event()
        self._queue.append(delivered)
        self._wakeup.set()
        return delivered.wait(timeout_s)

    def flush_before_exit(self) -> None:
        """Deliver the queue, and then the final export in an empty round."""
        self._final_export_time = 0.0
        if self.flush():
            self._final_export_time = 0.0  # The delivery has postponed it.
            self.flush()

    def _flush_after_shutdown(self) -> None:
        """Stand in for the SDK's exit handler, which an earlier shutdown has removed."""
        if self._final_export_time < math.inf and not self._is_failing:
            self.flush_before_exit()

    def flush_inherited_visit(self, parent_visits: InheritedVisits) -> None:
        """Deliver a visit that continues one of the parent process, because a pool ends its workers with a signal.

        It also sends a final export, if the parent can report the next visit.
        """
        start_time = time.monotonic()
        timeout_s = CHILD_WAIT_S + min(CHILD_WAIT_RATIO * (start_time - self._start_time) - self._waited_s, 0)
        if timeout_s > 0 and not self._is_failing:
            self._is_detaching = parent_visits.find_free_slot() >= 0
            if self.flush(timeout_s):
                self.flush(start_time + timeout_s - time.monotonic())
            self._is_detaching = False
            self._waited_s += time.monotonic() - start_time

    def _run_loop(self) -> None:
        next_settings_time = 0.0
        while True:
            start_time = time.monotonic()
            self._wakeup.clear()
            try:
                if start_time >= next_settings_time and self._fetch_settings():
                    next_settings_time = start_time + SETTINGS_INTERVAL_S
                self._export_round()
            except Exception as error:  # Such as MemoryError. The end of this thread would lose every later span.
                self._loss_time = min(self._loss_time or start_time, self._watermark / 1000)
                self._connection.close()
                self._log_warning(f"dropped a batch: {error!r}")
            self._wakeup.wait(start_time + EXPORT_INTERVAL_S - time.monotonic())

    def _export_round(self) -> None:
        """Deliver the items that are queued now. Only the last request advances the watermark."""
        watermark = _read_watermark()
        for line in self.inherited_visits.take_records():
            self.add_record(line)
        item_count = len(self._queue)
        while item_count > BATCH_ITEM_COUNT:
            self._export_items(BATCH_ITEM_COUNT, None)
            item_count -= BATCH_ITEM_COUNT
        self._export_items(item_count, watermark)
        self._watermark = watermark

    def _export_items(self, item_count: int, watermark: int | None) -> None:
        batch = [self._queue.popleft() for _ in range(item_count)]
        try:
            self._export_batch(batch, watermark)
        finally:
            byte_count = _count_span_bytes(batch)
            with self._span_bytes_lock:
                self._span_bytes -= byte_count

    def _fetch_settings(self) -> bool:
        try:
            self._connection.fetch_settings()
        except REQUEST_ERRORS:
            return False  # The next export reports an agent that is unreachable or refuses requests.
        return bool(self._agent.token)

    def _export_batch(self, batch: list[_Item], watermark: int | None) -> None:
        """Deliver `batch`, except for each span that cannot be encoded or that the agent rejects.

        `watermark` is None unless `batch` ends its round.
        """
        if len(batch) > 1 and _count_span_bytes(batch) > MAX_REQUEST_BYTES:
            self._export_halves(batch, watermark)
            return
        spans = [item[0] for item in batch if isinstance(item, tuple)]
        records = [item for item in batch if isinstance(item, str)]
        start_time, loss_time = time.monotonic(), self._loss_time
        if loss_time is not None:
            self._loss_time = None
            records.append(f"L {int((start_time - loss_time + LOSS_MARGIN_S) * 1000)}\n")
        is_delivered = True
        if (spans or records) and self._final_export_time < math.inf:
            self._final_export_time = start_time + EXITING_IDLE_TIMEOUT_S
        is_final_export_due = start_time >= self._final_export_time or self._is_detaching
        if spans or records or (watermark and self._is_attached and not is_final_export_due):
            self._is_attached = True
            is_delivered = self._deliver_request(spans, [*records, f"W {watermark or self._watermark}\n"])
            self.is_attachment_confirmed |= is_delivered
        elif watermark and self._is_attached:
            self.is_attachment_confirmed = False
            self._is_attached = not self._deliver_request([], [])
        if loss_time is not None and (not is_delivered or time.monotonic() - start_time > LOSS_MARGIN_S):
            self._loss_time = loss_time
        if is_delivered:
            for item in batch:
                if isinstance(item, threading.Event):
                    item.set()
        elif len(batch) > 1:
            self._export_halves(batch, watermark)

    def _export_halves(self, batch: list[_Item], watermark: int | None) -> None:
        self._export_batch(batch[: len(batch) // 2], None)
        self._export_batch(batch[len(batch) // 2 :], watermark)

    def _deliver_request(self, spans: list[ReadableSpan], records: list[str]) -> bool:
        """Repeat one request until the agent accepts it. Return False if one of `spans` prevents that."""
        self._sequence += 1
        marker = ReadableSpan(
            name=_MARKER_SCOPE.name,
            context=_MARKER_CONTEXT,
            resource=self._provider.resource,
            instrumentation_scope=_MARKER_SCOPE,
            attributes={"retrace.records": f"H 1 {self._process_id} {self._sequence}\n{''.join(records)}"},
        )
        try:
            body = self._encoder.encode_request([*spans, marker])
        except Exception as error:  # Spans hold arbitrary application values.
            self._log_warning(f"dropped a span that cannot be encoded: {error!r}")
            return False
        if spans and len(body) > MAX_REQUEST_BYTES:
            return False
        while True:
            try:
                status, _ = self._connection.post_body("/v1/traces", body, "application/x-protobuf")
            except REQUEST_ERRORS as error:
                status, cause, retry_after_s = 0, repr(error), 0
            else:
                cause, retry_after_s = f"status {status}", self._connection.retry_after_s
            self._is_failing = status != 200
            if status == 200:
                return True
            self._log_warning(f"cannot export to {self._agent.host}:{self._agent.port}: {cause}")
            if spans and status in (400, 413):
                return False
            interval_s = SETTINGS_INTERVAL_S if self._agent.is_foreign or status in (401, 403) else EXPORT_INTERVAL_S
            time.sleep(max(interval_s, retry_after_s))

    def _log_warning(self, message: str) -> None:
        if (now := time.monotonic()) >= self._next_warning_time:
            self._next_warning_time = now + WARNING_INTERVAL_S
            _logger.warning("Retrace %s", message)
