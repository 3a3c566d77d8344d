"""Submits triggers to the agent from a bounded pool of threads."""

import json
import os
import threading
import time
from collections import deque
from concurrent.futures import Future
from contextlib import closing

from opentelemetry import trace

from retrace_otel._agent import REQUEST_TIMEOUT_S, Agent, AgentConnection
from retrace_otel._exporter import Exporter
from retrace_otel._fork import detect_fork, register_fork_handler
from retrace_otel._result import TriggerResult, create_failure

MAX_PENDING_TRIGGERS = 1024
THREAD_COUNT = 32

_Request = tuple[str, str]  # A name and a trace ID.


class TriggerClient:
    def __init__(self, agent: Agent, exporter: Exporter) -> None:
        self._agent = agent
        self._exporter = exporter
        self._reset_pool()
        register_fork_handler(self._reset_pool)

    def _reset_pool(self) -> None:
        self._lock = threading.RLock()  # A signal handler can trigger while the lock is held.
        self._queue: deque[tuple[Future[TriggerResult], _Request, float]] = deque()
        self._thread_count = 0

    def submit_trigger(self, name: str, trace_id: str | None) -> Future[TriggerResult]:
        if trace_id is None:
            context = trace.get_current_span().get_span_context()
            if not context.is_valid:
                return create_failure("invalid", "trace_id is None and there is no current span")
            trace_id = trace.format_trace_id(context.trace_id)
        detect_fork()
        future: Future[TriggerResult] = Future()
        item = future, (name, trace_id), time.monotonic() + REQUEST_TIMEOUT_S
        with self._lock:
            if len(self._queue) + self._thread_count >= MAX_PENDING_TRIGGERS:
                return create_failure("overloaded", f"{MAX_PENDING_TRIGGERS} triggers of this process are pending")
            if self._thread_count >= THREAD_COUNT:
                self._queue.append(item)
                return future
            self._thread_count += 1
        try:
            threading.Thread(target=self._send_triggers, args=item, name="retrace-trigger", daemon=False).start()
        except RuntimeError as error:  # The interpreter is exiting, or cannot start a thread.
            self._send_triggers(*item, failure=TriggerResult("unavailable", str(error)))
        return future

    def _send_triggers(
        self,
        future: Future[TriggerResult],
        request: _Request,
        start_deadline: float,
        failure: TriggerResult | None = None,
    ) -> None:
        """Send one trigger and then the queued ones, or end them with `failure`.

        The exit of the process waits for this thread. A ThreadPoolExecutor refuses work once the main thread has ended.
        """
        while True:
            if future.set_running_or_notify_cancel():
                future.set_result(failure or self._send_trigger(request, start_deadline))
            with self._lock:
                if not self._queue:
                    self._thread_count -= 1
                    return
                future, request, start_deadline = self._queue.popleft()

    def _send_trigger(self, request: _Request, start_deadline: float) -> TriggerResult:
        if time.monotonic() > start_deadline:
            return TriggerResult("overloaded", f"the trigger was queued for more than {REQUEST_TIMEOUT_S:.0f} s")
        self._exporter.flush()
        try:
            trigger_id = int.from_bytes(os.urandom(8), "big") | 1
            if result := self._exporter.queue.send_trigger(*request, trigger_id):
                return result
            body = json.dumps({"name": request[0], "trace_id": request[1], "trigger_id": f"{trigger_id:016x}"})
            with closing(AgentConnection(self._agent)) as connection:
                status, response = connection.post_body("/api/v1/triggers", body.encode(), "application/json")
            if status == 202:
                return TriggerResult("accepted", stored=json.loads(response or "{}").get("stored") is True)
            fields = json.loads(response)["error"]
            return TriggerResult(fields["code"], fields["message"])
        except Exception as error:  # The future must get a result.
            return TriggerResult("unavailable", f"agent at {self._agent.host}:{self._agent.port}: {error!r}")
