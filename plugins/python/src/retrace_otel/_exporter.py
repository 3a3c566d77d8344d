"""Starts the transport of each process, and sends the backlog in order as OTLP if there is no queue."""

import atexit
import math
import multiprocessing.util
import os
import threading
import time

from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.util.instrumentation import InstrumentationScope

from retrace_otel._agent import FLUSH_TIMEOUT_S, REQUEST_ERRORS, SETTINGS_INTERVAL_S, Agent, AgentConnection
from retrace_otel._encoder import Source, encode_marker, encode_request
from retrace_otel._fork import block_in_child, has_unhandled_fork, is_uwsgi_parent, register_fork_handler
from retrace_otel._inherited import InheritedVisits
from retrace_otel._log import log_warning, logger
from retrace_otel._queue_client import QueueClient
from retrace_otel._recorder import BATCH_ITEM_COUNT, MAX_REQUEST_BYTES, Item, Recorder, Transport
from retrace_otel._visit_stream import read_watermark

EXPORT_INTERVAL_S = 0.15
# A process that records after the SDK's shutdown sends watermarks until it has been idle for this long.
EXITING_IDLE_TIMEOUT_S = 5.0
# Added to the age in an L record. The record is repeated if its delivery takes longer.
LOSS_MARGIN_S = 1.0
# A forked child waits for its exports for at most this time plus this share of its lifetime.
CHILD_WAIT_S = 0.5
CHILD_WAIT_RATIO = 0.02

_MARKER_SCOPE = InstrumentationScope("retrace.visits")


class Exporter:
    def __init__(self, agent: Agent, provider: TracerProvider) -> None:
        self._agent = agent
        self._provider = provider
        self._is_failing = False  # The latest attempt to export failed. A child inherits this.
        self.parent_visits: InheritedVisits | None = None  # Set in a forked child.
        self._uses_otlp = False  # A child inherits this.
        self._has_parent_with_queue = False  # Such a parent does not repeat the starts of its children.
        self._start_threads(is_attached=True)
        # Many children end with exec or os._exit, so over OTLP a child attaches only with its first record.
        register_fork_handler(self._restart_in_child)
        os.register_at_fork(after_in_child=self._close_inherited_queue)
        atexit.register(self._flush_after_shutdown)
        # A multiprocessing child runs these finalizers instead of the atexit handlers.
        multiprocessing.util.register_after_fork(
            self, lambda _: multiprocessing.util.Finalize(None, self.flush_before_exit, exitpriority=0)
        )

    def _start_threads(self, *, is_attached: bool) -> None:
        has_threads = not is_uwsgi_parent()
        may_use_queue = has_threads and not self._uses_otlp
        self.recorder = Recorder(self._agent, Transport.UNDECIDED if may_use_queue else Transport.OTLP)
        self.queue = QueueClient(
            self._agent, self.recorder, str(self._provider.resource.attributes.get("service.name"))
        )
        self.inherited_visits = InheritedVisits()
        self._start_time, self._waited_s = time.monotonic(), 0.0
        self._process_id = os.urandom(8).hex()
        self._sequence = 0
        self._watermark = read_watermark()  # Of the previous round.
        self._set_attached(is_attached)
        self._has_open_export = False  # The agent has accepted a request that was no final export.
        self._final_export_time = math.inf  # From when an empty round is the final export. Finite after a shutdown.
        self._is_detaching = False
        self._marker_source: Source | None = None
        self._connection = AgentConnection(self._agent)
        if has_threads:
            threading.Thread(target=self._run_transports, name="retrace-export", daemon=True).start()
        if may_use_queue:
            threading.Thread(target=self.queue.run_sender, name="retrace-queue", daemon=True).start()

    def _close_inherited_queue(self) -> None:
        if has_unhandled_fork():
            self.recorder.close_in_child()
            self.queue.close_in_child()

    def _restart_in_child(self) -> None:
        self._close_inherited_queue()
        self.parent_visits = self.inherited_visits
        self._has_parent_with_queue = self._agent.has_queue
        self._start_threads(is_attached=False)

    def _set_attached(self, is_attached: bool) -> None:
        self._is_attached = is_attached  # The agent expects a further request.
        self.recorder.wakes_for_each_line = not is_attached and self.recorder.transport is Transport.OTLP

    @property
    def is_attachment_confirmed(self) -> bool:
        """Whether the agent would report the silent exit of this process."""
        return self._has_open_export or self.recorder.transport is Transport.QUEUE

    def flush(self, timeout_s: float = FLUSH_TIMEOUT_S) -> bool:
        """Wait until the agent or its queue has every earlier record, and report whether it has."""
        if has_unhandled_fork() or (self._agent.is_foreign and self.recorder.transport is not Transport.QUEUE):
            return True  # The service's own flush must neither wait nor fail.
        return self.recorder.flush(timeout_s)

    def flush_before_exit(self) -> None:
        """Deliver the backlog. Over OTLP, the final export follows in an empty round."""
        self._final_export_time = 0.0
        if self.flush():
            self._final_export_time = 0.0  # The delivery has postponed it.
            self.flush()

    def _flush_after_shutdown(self) -> None:
        """Stand in for the SDK's exit handler, which an earlier shutdown has removed."""
        if self._final_export_time < math.inf and not self._is_agent_unreachable():
            self.flush_before_exit()

    def flush_inherited_visit(self, parent_visits: InheritedVisits) -> None:
        """Deliver a visit that continues one of the parent process, because a pool ends its workers with a signal.

        It also sends a final export, if the parent can report the next visit.
        """
        start_time = time.monotonic()
        timeout_s = CHILD_WAIT_S + min(CHILD_WAIT_RATIO * (start_time - self._start_time) - self._waited_s, 0)
        if timeout_s > 0 and not self._is_agent_unreachable():
            self._is_detaching = not self._has_parent_with_queue and parent_visits.find_free_slot() >= 0
            if self.flush(timeout_s):
                self.flush(start_time + timeout_s - time.monotonic())
            self._is_detaching = False
            self._waited_s += time.monotonic() - start_time

    def _is_agent_unreachable(self) -> bool:
        return self._is_failing if self._uses_otlp else self.queue.is_failing

    def _run_transports(self) -> None:
        process_id = os.getpid()
        if not self._uses_otlp:
            cause = self.queue.run_while_usable()
            self._uses_otlp = True
            self._set_attached(self._is_attached or self._has_parent_with_queue)
            logger.warning(
                "Retrace uses OTLP to %s:%s, which costs more: %s", self._agent.host, self._agent.port, cause
            )
        self._run_loop(process_id)

    def _run_loop(self, process_id: int) -> None:
        next_settings_time = 0.0
        while True:
            block_in_child(process_id)
            start_time = time.monotonic()
            try:
                if start_time >= next_settings_time and self._fetch_settings():
                    next_settings_time = start_time + SETTINGS_INTERVAL_S
                self._export_round()
                self.recorder.visit_stream.maintain_connection(self._process_id)
            except Exception as error:  # Such as MemoryError. The end of this thread would lose every later span.
                self.recorder.report_loss(self._watermark / 1000)
                self._connection.close()
                log_warning(f"dropped a batch: {error!r}")
            self.recorder.wait_for_wakeup(start_time + EXPORT_INTERVAL_S - time.monotonic())

    def _export_round(self) -> None:
        """Deliver the items that are queued now. Only the last request advances the watermark."""
        watermark = read_watermark()
        for line in self.inherited_visits.take_records():
            with self.recorder.lock:
                self.recorder.add_line(line)  # Not on the visit stream, whose end would abort the visit.
        item_count = len(self.recorder.backlog)
        while True:
            batch = self.recorder.take_items(min(item_count, BATCH_ITEM_COUNT))
            item_count -= len(batch)
            try:
                self._export_batch(batch, None if item_count else watermark)
            finally:
                self.recorder.release_items(batch)
            if not item_count:
                break
        self._watermark = watermark

    def _fetch_settings(self) -> bool:
        try:
            self._connection.fetch_settings()
        except REQUEST_ERRORS:
            return False  # The next export reports an agent that is unreachable or refuses requests.
        return bool(self._agent.token)

    def _export_batch(self, batch: list[Item], watermark: int | None) -> None:
        """Deliver `batch`, except for each span that is too large or that the agent rejects.

        `watermark` is None unless `batch` ends its round.
        """
        spans = [(item.source, item.content) for item in batch if item.source]
        records = [item.content for item in batch if not item.source and not item.flush]
        start_time, loss_time = time.monotonic(), self.recorder.take_loss()
        if loss_time < math.inf:
            records.append(b"L %d" % ((start_time - loss_time + LOSS_MARGIN_S) * 1000))
        is_delivered = True
        if (spans or records) and self._final_export_time < math.inf:
            self._final_export_time = start_time + EXITING_IDLE_TIMEOUT_S
        is_final_export_due = start_time >= self._final_export_time or self._is_detaching
        if spans or records or (watermark and self._is_attached and not is_final_export_due):
            self._set_attached(True)
            is_delivered = self._deliver_request(spans, [*records, b"W %d" % (watermark or self._watermark)])
            self._has_open_export |= is_delivered
        elif watermark and self._is_attached:
            self._has_open_export = False
            self._set_attached(not self._deliver_request([], []))
        if not is_delivered or time.monotonic() - start_time > LOSS_MARGIN_S:
            self.recorder.report_loss(loss_time)
        if is_delivered:
            for item in batch:
                if item.flush:
                    item.flush.set()
        elif len(batch) > 1:
            self._export_batch(batch[: len(batch) // 2], None)
            self._export_batch(batch[len(batch) // 2 :], watermark)

    def _deliver_request(self, spans: list[tuple[Source, bytes]], records: list[bytes]) -> bool:
        """Repeat one request until the agent accepts it. Return False if one of `spans` prevents that."""
        self._sequence += 1
        self._marker_source = self._marker_source or Source(self._provider.resource, _MARKER_SCOPE)
        marker = encode_marker(b"\n".join([f"H 1 {self._process_id} {self._sequence}".encode(), *records, b""]))
        body = encode_request([*spans, (self._marker_source, marker)])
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
            log_warning(f"cannot export to {self._agent.host}:{self._agent.port}: {cause}")
            if spans and status in (400, 413):
                return False
            interval_s = SETTINGS_INTERVAL_S if self._agent.is_foreign or status in (401, 403) else EXPORT_INTERVAL_S
            time.sleep(max(interval_s, retry_after_s))
