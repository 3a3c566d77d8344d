"""The socket of docs/formats/queue.md.

One thread connects and reads. Another moves the backlog to the queue, and writes wake-ups and triggers.
"""

import json
import os
import re
import socket
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from retrace_otel._agent import Agent, fetch_identity
from retrace_otel._fork import block_in_child
from retrace_otel._log import log_warning
from retrace_otel._queue_file import QueueFile
from retrace_otel._recorder import Recorder, Transport
from retrace_otel._result import TriggerResult

_SOCKET_VERSION = 5
_SMALL_NAMED_QUEUE = 0x41  # Up to 8 MiB.
_MAX_SERVICE_NAME_BYTES = 255
_MAX_TRIGGER_NAME_BYTES = 128
_WAKEUP_MESSAGE, _TRIGGER_MESSAGE, _PROPAGATION_MESSAGE = 1, 4, 0xFF
_MAX_PROPAGATION_BYTES = 16 << 20
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.001, 0.05
_PROBE_INTERVAL_S = 1.0
_MAX_UNREAD_AGE_S = 2.0
_TRIGGER_TIMEOUT_S = 10.0

_INVALID = TriggerResult("invalid", "the trace ID or the name (1 to 128 bytes) is invalid")
_UNKNOWN = TriggerResult("unavailable", "the agent or the coordinator did not answer")
_RESULTS = {
    1: TriggerResult("accepted", stored=True),
    2: TriggerResult("overloaded", "the cluster is overloaded"),
    3: TriggerResult("storage_full", "the cluster's storage is full"),
    4: _INVALID,
    6: TriggerResult("muted", "the setting trigger_limits mutes this name"),
    7: TriggerResult("limited", "this name is above its rate in trigger_limits"),
    8: TriggerResult("accepted"),
}


class _UnusableError(Exception):
    """The queue will not work in this process."""


@dataclass
class _PendingTrigger:
    message: bytes
    ended: threading.Event = field(default_factory=threading.Event)
    connection: socket.socket | None = None  # The latest one that got the message.
    send_count: int = 0
    result: TriggerResult = _UNKNOWN


def _receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    """A file from `makefile` would keep the descriptor open in a forked child."""
    received = b""
    while len(received) < byte_count:
        if not (chunk := connection.recv(byte_count - len(received))):
            raise ConnectionError("the agent closed the connection")
        received += chunk
    return received


class QueueClient:
    """For one process."""

    def __init__(self, agent: Agent, recorder: Recorder, service: str) -> None:
        self._agent = agent
        self._recorder = recorder
        self._service = service.encode(errors="replace")[:_MAX_SERVICE_NAME_BYTES]
        self._process_id = os.getpid()
        self._socket_type = socket.socket  # It must block as the threads do, also if gevent patches the module later.
        self._socket: socket.socket | None = None
        self._connection: socket.socket | None = None  # The socket, after its handshake.
        self._file: QueueFile | None = None
        self._disconnection_time = 0.0
        self._pending_triggers: dict[int, _PendingTrigger] = {}
        self.is_failing = False  # The latest attempt to connect failed.

    def run_while_usable(self) -> str:
        """Keep a connection. If this returns, it has switched to OTLP, and the result is the cause."""
        try:
            if not os.path.isdir(os.path.dirname(self._agent.socket_path)):
                raise _UnusableError(f"the directory of RETRACE_SOCKET={self._agent.socket_path} is absent")
            if not hasattr(socket, "AF_UNIX"):
                raise _UnusableError("this system has no Unix sockets")
            while True:
                self._read_messages(self._connect_with_retries())
        except _UnusableError as error:
            self._replace_file(None)
            for pending in list(self._pending_triggers.values()):
                pending.ended.set()
            return str(error)

    def run_sender(self) -> None:
        """While the queue is full it polls, because the agent does not announce free space."""
        recorder, delay_s = self._recorder, _MIN_RETRY_DELAY_S
        while recorder.transport is not Transport.OTLP:
            try:
                has_progress = recorder.drain_backlog()
                self._send_messages(self._connection)
            except Exception:  # Such as MemoryError. The other thread notices a closed connection.
                time.sleep(delay_s)
                continue
            if has_progress:
                delay_s = _MIN_RETRY_DELAY_S
            elif recorder.backlog:
                recorder.wait_for_wakeup(delay_s)
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            else:
                recorder.wait_for_wakeup(None)
        block_in_child(self._process_id)
        recorder.wake_transport()  # The last wake-up may have been for the exporter.

    def send_trigger(self, name: str, trace_id: str, trigger_id: int) -> TriggerResult | None:
        """Wait for the result. Return None if the process uses OTLP."""
        if self._recorder.transport is Transport.OTLP:
            return None
        name_bytes = name.encode(errors="replace") if isinstance(name, str) else b""
        has_valid_id = isinstance(trace_id, str) and re.fullmatch("[0-9a-fA-F]{32}", trace_id)
        if not has_valid_id or not 0 < len(name_bytes) <= _MAX_TRIGGER_NAME_BYTES:
            return _INVALID
        fields = _TRIGGER_MESSAGE, trigger_id, trigger_id, bytes.fromhex(trace_id), len(name_bytes)
        pending = self._pending_triggers[trigger_id] = _PendingTrigger(struct.pack("<BQQ16sB", *fields) + name_bytes)
        self._recorder.wake_transport()
        if not self._uses_otlp():
            pending.ended.wait(_TRIGGER_TIMEOUT_S)
        del self._pending_triggers[trigger_id]
        return None if self._uses_otlp() and not pending.send_count else pending.result

    def close_in_child(self) -> None:
        """Close the copies of the parent's descriptors, which would hide the parent's exit."""
        for resource in (self._socket, self._file):
            if resource:
                with suppress(OSError, BufferError):
                    resource.close()

    def _uses_otlp(self) -> bool:
        return self._recorder.transport is Transport.OTLP

    def _connect_with_retries(self) -> socket.socket:
        """Give up if this process has never had a queue and the agent answers only over HTTP."""
        delay_s, next_probe_time, has_http_answer = _MIN_RETRY_DELAY_S, 0.0, False
        while True:
            block_in_child(self._process_id)
            try:
                return self._connect_once()
            except (OSError, MemoryError) as error:
                cause = f"no queue from RETRACE_SOCKET={self._agent.socket_path}: {error!r}"
            self._recorder.mark_failed_connection()
            if has_http_answer:
                raise _UnusableError(f"it gets {cause}")
            if self._file is None and time.monotonic() >= next_probe_time:
                has_http_answer, next_probe_time = fetch_identity(self._agent), time.monotonic() + _PROBE_INTERVAL_S
            if has_http_answer:
                delay_s = _MAX_RETRY_DELAY_S
            else:
                self.is_failing = True
                if delay_s == _MAX_RETRY_DELAY_S:
                    log_warning(f"has {cause}")
            time.sleep(delay_s)
            delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)

    def _connect_once(self) -> socket.socket:
        connection = self._socket = self._socket_type(socket.AF_UNIX)
        try:
            connection.settimeout(None)  # The service may have set a default.
            connection.connect(self._agent.socket_path)
            self._perform_handshake(connection)
        except BaseException:
            connection.close()
            raise
        self.is_failing = False
        return connection

    def _perform_handshake(self, connection: socket.socket) -> None:
        current_id = self._file.id if self._file else 0
        hello = struct.pack("<BQBB", _SOCKET_VERSION, current_id, _SMALL_NAMED_QUEUE, len(self._service))
        connection.sendall(hello + self._service)
        version, queue_id, _ = struct.unpack("<BQQ", _receive_bytes(connection, 17))
        if version != _SOCKET_VERSION:
            raise _UnusableError(f"the agent at {self._agent.socket_path} is of an earlier release")
        path = _receive_bytes(connection, int.from_bytes(_receive_bytes(connection, 2), "little"))
        if queue_id == current_id:
            return
        try:
            file = QueueFile(queue_id, os.path.join(os.fsencode(os.path.dirname(self._agent.socket_path)), path))
        except (OSError, ValueError) as error:  # Its text has the path, which is a secret.
            raise _UnusableError(f"it cannot open its queue: {type(error).__name__}") from None
        self._replace_file(file)

    def _replace_file(self, file: QueueFile | None) -> None:
        previous, self._file = self._file, file
        self._agent.has_queue = file is not None
        self._recorder.switch_transport(file)
        if previous:  # The agent may not have read its last records.
            self._recorder.report_loss(self._disconnection_time - _MAX_UNREAD_AGE_S)
            with suppress(OSError):
                previous.close()

    def _read_messages(self, connection: socket.socket) -> None:
        self._connection = connection
        self._recorder.wake_transport()
        with suppress(Exception), connection:  # Every failure leads to a new connection.
            while True:
                number, kind = struct.unpack("<QB", _receive_bytes(connection, 9))
                if kind != _PROPAGATION_MESSAGE:
                    self._complete_trigger(number, _RESULTS.get(kind, _UNKNOWN))
                elif number <= _MAX_PROPAGATION_BYTES:
                    self._agent.load_propagation(json.loads(_receive_bytes(connection, number)))
                else:
                    break
        self._connection, self._disconnection_time = None, time.monotonic()
        time.sleep(_MIN_RETRY_DELAY_S)

    def _complete_trigger(self, request_id: int, result: TriggerResult) -> None:
        """The refusal of a repetition says nothing about the first attempt."""
        if pending := self._pending_triggers.get(request_id):
            pending.result = result if result.accepted or pending.send_count == 1 else _UNKNOWN
            pending.ended.set()

    def _send_messages(self, connection: socket.socket | None) -> None:
        if connection is None:
            return
        messages = [bytes([_WAKEUP_MESSAGE])] if self._recorder.claim_agent_wakeup() else []
        for pending in list(self._pending_triggers.values()):
            if pending.connection is not connection and not pending.ended.is_set():
                pending.connection = connection
                pending.send_count += 1
                messages.append(pending.message)
        if messages:
            connection.sendall(b"".join(messages), getattr(socket, "MSG_NOSIGNAL", 0))
