"""Submits triggers to the agent from a bounded pool of threads."""

import json
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing

from opentelemetry import trace

from retrace_otel._agent import REQUEST_ERRORS, REQUEST_TIMEOUT_S, Agent, AgentConnection
from retrace_otel._exporter import Exporter
from retrace_otel._fork import detect_fork, register_fork_handler
from retrace_otel._result import TriggerResult, create_failure

MAX_PENDING_TRIGGERS = 1024
THREAD_COUNT = 32


class TriggerClient:
    def __init__(self, agent: Agent, exporter: Exporter) -> None:
        self._agent = agent
        self._exporter = exporter
        self._reset_pool()
        register_fork_handler(self._reset_pool)

    def _reset_pool(self) -> None:
        # The pool is created on first use: a pool from before gevent's monkey patching would block the process.
        self._pool: ThreadPoolExecutor | None = None
        self._slots = threading.Semaphore(MAX_PENDING_TRIGGERS)

    def submit_trigger(self, name: str, trace_id: str | None) -> Future[TriggerResult]:
        if trace_id is None:
            context = trace.get_current_span().get_span_context()
            if not context.is_valid:
                return create_failure("invalid", "trace_id is None and there is no current span")
            trace_id = trace.format_trace_id(context.trace_id)
        detect_fork()
        body = json.dumps({"trace_id": trace_id, "name": name}).encode()
        if not self._slots.acquire(blocking=False):
            return create_failure("overloaded", f"{MAX_PENDING_TRIGGERS} triggers of this process are pending")
        self._pool = self._pool or ThreadPoolExecutor(THREAD_COUNT, "retrace-trigger")
        try:
            future = self._pool.submit(self._send_trigger, body, time.monotonic() + REQUEST_TIMEOUT_S)
        except RuntimeError as error:  # The interpreter is exiting, or cannot start a thread.
            future = create_failure("unavailable", str(error))
        future.add_done_callback(lambda _: self._slots.release())
        return future

    def _send_trigger(self, body: bytes, start_deadline: float) -> TriggerResult:
        if time.monotonic() > start_deadline:
            return TriggerResult("overloaded", f"the trigger was queued for more than {REQUEST_TIMEOUT_S:.0f} s")
        self._exporter.flush()
        try:
            with closing(AgentConnection(self._agent)) as connection:
                status, response = connection.post_body("/api/v1/triggers", body, "application/json")
            if status == 202:
                return TriggerResult("accepted")
            fields = json.loads(response)["error"]
            return TriggerResult(fields["code"], fields["message"])
        except (*REQUEST_ERRORS, KeyError, TypeError, ValueError) as error:
            return TriggerResult("unavailable", f"agent at {self._agent.host}:{self._agent.port}: {error!r}")
