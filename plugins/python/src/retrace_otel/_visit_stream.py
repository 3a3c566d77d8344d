"""The visit stream of docs/formats/counted-visits.md.

With no queue, it tells the agent of each visit before its handler runs.
"""

import socket
import struct
import threading
import time
from contextlib import suppress

from retrace_otel._agent import REQUEST_ERRORS, SETTINGS_INTERVAL_S, Agent, AgentConnection
from retrace_otel._log import logger

_RESET_ON_CLOSE = struct.pack("ii", 1, 0)  # A struct linger.
_SEND_FLAGS: int = getattr(socket, "MSG_NOSIGNAL", 0)  # A service may have restored the default action of SIGPIPE.


def read_watermark() -> int:
    """Return a positive monotonic time, for a W record."""
    return max(time.monotonic_ns() // 1_000_000, 1)


def _has_ended(stream: socket.socket) -> bool:
    try:
        stream.recv(1)  # The agent sends nothing but the end of the stream.
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


class VisitStream:
    """For one process."""

    def __init__(self, agent: Agent, lock: "threading.RLock") -> None:
        self._agent = agent
        self._lock = lock
        self._socket: socket.socket | None = None
        self._connection: AgentConnection | None = None  # It has the socket from its creation on.
        self._next_attempt_time = 0.0
        self._has_logged_refusal = False

    def maintain_connection(self, process_id: str) -> None:
        """Connect if there is no stream and an attempt is due. Only the export thread calls it."""
        with self._lock:
            if self._socket and _has_ended(self._socket):
                self._reset_connection()
        if self._socket or time.monotonic() < self._next_attempt_time:
            return
        if not self._open_connection(process_id):
            self.close()
            self._next_attempt_time = time.monotonic() + SETTINGS_INTERVAL_S

    def write_line(self, line: bytes) -> None:
        """The caller holds the lock."""
        if stream := self._socket:
            is_written = False
            try:
                is_written = stream.send(line + b"\n", _SEND_FLAGS) > len(line)
            except OSError:
                pass
            finally:  # Also after the exception of a signal handler.
                if not is_written:
                    self._reset_connection()

    def close(self) -> None:
        """Close this process's descriptor. In a forked child, that does not end the stream of the parent."""
        self._socket = None
        if self._connection:
            self._connection.close()

    def _open_connection(self, process_id: str) -> bool:
        self._connection = AgentConnection(self._agent)
        try:
            stream, status, body = self._connection.request_visit_stream(process_id)
        except REQUEST_ERRORS:
            return False  # The next export reports the cause.
        if status == 409 and not self._has_logged_refusal:
            self._has_logged_refusal = True
            cause = body.decode(errors="replace").strip()
            logger.warning("Retrace has no visit stream, so a kill of this process concerns all traces: %s", cause)
        if status != 200:
            return False
        stream.setblocking(False)
        with self._lock:
            self._socket = stream
            self.write_line(b"W %d" % read_watermark())
        return True

    def _reset_connection(self) -> None:
        """FIN would say that this process is gone."""
        if self._socket:
            with suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        self.close()
