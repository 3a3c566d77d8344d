"""Shows the agent that this process has records and no queue, through the two files beside the socket."""

import os
from contextlib import suppress


class Presence:
    """It goes on without a file that is absent or read-only. The Recorder's lock guards it."""

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._waiting_descriptor: int | None = None
        self._has_records = False

    def announce_records(self) -> None:
        if not self._has_records:
            self._has_records = True
            self._open_waiting_file()

    def mark_failed_connection(self) -> None:
        """Leave a mark for the next agent, because this process may exit before one runs."""
        if self._has_records:
            self._open_waiting_file()
            with suppress(OSError):
                os.truncate(self._socket_path + ".presence", 1)

    def withdraw_records(self) -> None:
        """Say that a queue or OTLP now accounts for the records."""
        self._has_records = False
        if self._waiting_descriptor is not None:
            with suppress(OSError):
                os.write(self._waiting_descriptor, b"\0")
        self.close()

    def close(self) -> None:
        descriptor, self._waiting_descriptor = self._waiting_descriptor, None
        if descriptor is not None:
            with suppress(OSError):
                os.close(descriptor)

    def _open_waiting_file(self) -> None:
        if self._waiting_descriptor is None:
            with suppress(OSError):
                self._waiting_descriptor = os.open(self._socket_path + ".waiting", os.O_RDWR | os.O_NONBLOCK)
                os.write(self._waiting_descriptor, b"\1")
