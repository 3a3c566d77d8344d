"""Submits triggers to the agent from a bounded pool of threads."""

import json
import os
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

from retrace_otel._agent import REQUEST_ERRORS, REQUEST_TIMEOUT_S, AgentConnection, Config
from retrace_otel._exporter import Exporter

MAX_PENDING_TRIGGERS = 1024
THREAD_COUNT = 32


@dataclass(frozen=True)
class TriggerResult:
    """`code` is "accepted", or an error code of the HTTP API such as "overloaded", "unavailable" or "invalid"."""

    code: str
    message: str = ""

    @property
    def accepted(self) -> bool:
        return self.code == "accepted"


def create_failure(code: str, message: str) -> Future[TriggerResult]:
    future: Future[TriggerResult] = Future()
    future.set_result(TriggerResult(code, message))
    return future


class TriggerClient:
    def __init__(self, config: Config, exporter: Exporter) -> None:
        self._config = config
        self._exporter = exporter
        self._reset_pool()
        os.register_at_fork(after_in_child=self._reset_pool)

    def _reset_pool(self) -> None:
        # The pool is created on first use: a pool from before gevent's monkey patching would block the process.
        self._pool: ThreadPoolExecutor | None = None
        self._slots = threading.Semaphore(MAX_PENDING_TRIGGERS)

    def submit_trigger(self, name: str, trace_id: str) -> Future[TriggerResult]:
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
            with closing(AgentConnection(self._config)) as connection:
                status, response = connection.send_request("/api/v1/triggers", body)
            if status == 202:
                return TriggerResult("accepted")
            fields = json.loads(response)["error"]
            return TriggerResult(fields["code"], fields["message"])
        except (*REQUEST_ERRORS, KeyError, TypeError, ValueError) as error:
            return TriggerResult("unavailable", f"agent at {self._config.host}:{self._config.port}: {error!r}")
