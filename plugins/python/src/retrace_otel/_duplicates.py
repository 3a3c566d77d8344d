"""Discards the spans of a stock OTLP exporter while it would send the agent uncounted copies."""

import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from opentelemetry.sdk.trace import ReadableSpan
from opentelemetry.sdk.trace.export import SpanExportResult

from retrace_otel._agent import (
    FLUSH_TIMEOUT_S,
    SETTINGS_INTERVAL_S,
    Agent,
    fetch_identity,
    parse_address,
    refresh_stale_identity,
)
from retrace_otel._exporter import EXPORT_INTERVAL_S
from retrace_otel._visits import is_counted, recent_spans

_CONNECT_TIMEOUT_S = 8.0  # About as long as a stock exporter retries.
# A killed agent leaves a probe unanswered, but so does a TLS server, each time.
_MAX_UNANSWERED_PROBES = 4
_LOOPBACK_HOSTS = {"localhost", "127.0.0.1", "::1"}
_IDENTIFY_REQUEST = (  # HTTP/2: the preface, SETTINGS, and HEADERS that end the stream.
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
    b"\0\0\0\4\0\0\0\0\0"
    b"\0\0\x39\1\5\0\0\0\1\x83\x86\4\x17/retrace.Agent/Identify\1\x09localhost\x0f\x10\x10application/grpc"
)
_FRAME_HEADER_BYTES = 9
_DATA_FRAME, _RST_STREAM_FRAME = 0, 3


def filter_duplicates(processor: object, agent: Agent) -> None:
    """Wrap the exporter of `processor` if its endpoint may be `agent`. The SDK has no public way to read either."""
    if not type(processor).__module__.startswith(("opentelemetry.", "retrace_otel.")):
        recent_spans.is_enabled = True  # The service's own processor may pass on copies of spans.
    exporter: Any = getattr(processor, "span_exporter", None)
    endpoint = getattr(exporter, "_endpoint", None)
    if not isinstance(endpoint, str):
        return
    host, port = parse_address(endpoint if "//" in endpoint else f"//{endpoint}")
    is_grpc = any(".proto.grpc." in base.__module__ for base in type(exporter).__mro__)
    if (host == agent.host or {host, agent.host} <= _LOOPBACK_HOSTS) and (is_grpc or port == agent.port):
        export, peer = exporter.export, _Endpoint(agent, (host, port), is_grpc)

        def export_uncounted(spans: Sequence[ReadableSpan], *args: Any, **kwargs: Any) -> Any:
            """The exporter may also serve another tracer provider, whose spans the plug-in does not send."""
            uncounted = [span for span in spans if not is_counted(span)]
            if len(uncounted) == len(spans) or (result := peer.intercept_export()) is None:
                return export(spans, *args, **kwargs)
            uncounted_result = export(uncounted, *args, **kwargs) if uncounted else result
            return uncounted_result if result is SpanExportResult.SUCCESS else result

        exporter.export = export_uncounted


class _Endpoint:
    def __init__(self, agent: Agent, address: tuple[str, int], is_grpc: bool) -> None:
        self._agent = agent
        self._address = address
        self._is_grpc = is_grpc
        self._is_agent: bool | None = None  # None until an answer, or _MAX_UNANSWERED_PROBES.
        self._unanswered_count = 0
        self._next_probe_time = 0.0

    def intercept_export(self) -> SpanExportResult | None:
        """Return the result of a batch's counted spans, or None if the stock exporter must send them.

        A batch waits for the first connection here, because the stock exporter's retry could reach a starting agent.
        """
        agent = self._agent
        refresh_stale_identity(agent)
        if agent.is_foreign or (self._is_grpc and agent.grpc_port not in (None, self._address[1])):
            return None
        if not self._is_grpc and agent.grpc_port is not None:
            return SpanExportResult.SUCCESS
        deadline = time.monotonic() + _CONNECT_TIMEOUT_S
        while time.monotonic() >= self._next_probe_time and not self._probe_peer() and self._is_agent is None:
            if time.monotonic() > deadline:
                return SpanExportResult.FAILURE
            time.sleep(EXPORT_INTERVAL_S)
        return SpanExportResult.SUCCESS if self._is_agent and agent.grpc_port is not None else None

    def _probe_peer(self) -> bool:
        """Report whether the endpoint is reachable and known. A peer that does not answer keeps the previous result."""
        try:
            connection = socket.create_connection(self._address, FLUSH_TIMEOUT_S)
        except OSError:
            return False
        try:
            with connection:
                self._is_agent = not self._is_grpc or _identify_agent(connection)
        except OSError as error:
            if self._is_agent is None and isinstance(error, TimeoutError) and _is_paused(self._agent):
                return False
            self._unanswered_count += 1
            if self._is_agent is None and self._unanswered_count < _MAX_UNANSWERED_PROBES:
                return False
            self._is_agent = bool(self._is_agent)
        if self._is_agent and self._agent.grpc_port is None:
            fetch_identity(self._agent)
        self._next_probe_time = time.monotonic() + SETTINGS_INTERVAL_S
        return True


def _is_paused(agent: Agent) -> bool:
    """Report whether the HTTP port of `agent` accepts a connection and leaves a request unanswered."""
    with suppress(OSError), socket.create_connection((agent.host, agent.port), FLUSH_TIMEOUT_S) as connection:
        connection.sendall(b"HEAD / HTTP/1.0\r\n\r\n")
        try:
            connection.recv(1)
        except TimeoutError:
            return True
    return False


def _identify_agent(connection: socket.socket) -> bool:
    connection.sendall(_IDENTIFY_REQUEST)
    with connection.makefile("rb") as response:
        while len(header := response.read(_FRAME_HEADER_BYTES)) == _FRAME_HEADER_BYTES:
            if header[0] or header[3] == _RST_STREAM_FRAME:  # It is no HTTP/2, or refuses the request.
                return False
            payload = response.read(int.from_bytes(header[:3], "big"))
            if header[3] == _DATA_FRAME or (header[8] and header[4] & 1):  # The message, or the end of the stream.
                return payload.endswith(b"retrace-agent")
    raise ConnectionError("the peer closed the connection")
