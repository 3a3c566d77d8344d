"""Configuration of the local agent, and HTTP requests to it."""

import http.client
import json
import math
import os
import re
import socket
import threading
import time
from collections.abc import Mapping
from contextlib import closing, suppress
from dataclasses import dataclass
from urllib.parse import urlsplit

REQUEST_TIMEOUT_S = 12.0  # The agent answers within 10 s.
REQUEST_ERRORS = (OSError, http.client.HTTPException)
FLUSH_TIMEOUT_S = 2.0
SETTINGS_INTERVAL_S = 5.0
MAX_RETRY_AFTER_S = 60


@dataclass
class Agent:
    """The configuration, and the latest answer to GET /api/v1/propagation."""

    host: str
    port: int
    bearer_token: str
    max_queue_size: int  # Zero selects the default.
    socket_path: str
    token: str = ""
    external_addresses: re.Pattern[str] | None = None
    grpc_port: int | None = None  # None unless the latest peer was an agent.
    is_foreign: bool = False  # The latest peer did not prove that it is an agent.
    has_queue: bool = False  # The socket supplies token and external_addresses.
    next_identity_time: float = math.inf

    def load_settings(self, status: int, body: bytes) -> None:
        """Raise ConnectionError unless the response is that of an agent."""
        if status >= 500:
            raise ConnectionError(f"status {status}")
        self.next_identity_time = time.monotonic() + SETTINGS_INTERVAL_S
        try:
            fields = json.loads(body)
            propagation = _parse_propagation(fields)
            if not self.has_queue:
                self.external_addresses, self.token = propagation
            self.grpc_port, self.is_foreign = int(fields.get("grpc_port", 0)), False
        except (KeyError, TypeError, ValueError, re.error):
            self.grpc_port, self.is_foreign = None, True
            if not self.has_queue:
                self.token = ""
            raise ConnectionError(
                "the peer is not a Retrace agent, or refuses RETRACE_AGENT_TOKEN: "
                f"GET /api/v1/propagation has status {status}"
            ) from None

    def load_propagation(self, fields: Mapping[str, str]) -> None:
        """Take a message of the socket. A restarting agent first sends one with no token."""
        if fields["token"]:
            self.external_addresses, self.token = _parse_propagation(fields)


def _parse_propagation(fields: Mapping[str, str]) -> tuple[re.Pattern[str] | None, str]:
    return re.compile(fields["external_addresses"]) if fields["external_addresses"] else None, str(fields["token"])


def parse_address(url: str) -> tuple[str, int]:
    """Return the host and port of `url`. The host is empty if `url` is malformed."""
    try:
        parts = urlsplit(url)
        return parts.hostname or "", parts.port or (443 if parts.scheme == "https" else 80)
    except ValueError:
        return "", 0


def read_config(environment: Mapping[str, str]) -> Agent:
    """Read the RETRACE_* variables, and raise ValueError for an invalid one."""
    url = environment.get("RETRACE_AGENT_URL", "").strip() or "http://127.0.0.1:4318"
    host, port = parse_address(url)
    if not host or not url.lower().startswith("http://"):
        raise ValueError(f'RETRACE_AGENT_URL="{url}" is not of the form http://HOST:PORT')
    size = environment.get("RETRACE_MAX_QUEUE_SIZE", "").strip()
    if not re.fullmatch("([1-9][0-9]{0,7})?", size):
        raise ValueError(f'RETRACE_MAX_QUEUE_SIZE="{size}" is not an integer from 1 to 99999999')
    token = environment.get("RETRACE_AGENT_TOKEN", "").strip()
    if not re.fullmatch("[!-~]*", token):
        raise ValueError("RETRACE_AGENT_TOKEN is not one word of printable ASCII")
    socket_path = environment.get("RETRACE_SOCKET", "").strip() or "/run/retrace/agent.sock"
    return Agent(host, port, token, int(size or 0), os.path.abspath(socket_path))


class AgentConnection:
    """One persistent connection, for one thread. No official instrumentation traces http.client.

    It posts nothing on a socket until the peer has proved there that it is an agent. Its methods raise REQUEST_ERRORS.
    """

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._connection = http.client.HTTPConnection(agent.host, agent.port, timeout=REQUEST_TIMEOUT_S)
        self._headers = {"Authorization": f"Bearer {agent.bearer_token}"} if agent.bearer_token else {}
        self.retry_after_s: int = 0  # Of the latest response. Zero unless its Retry-After is in seconds.

    def fetch_settings(self) -> None:
        try:
            self._agent.load_settings(*self._send_request("GET", "/api/v1/propagation", None, self._headers))
        except REQUEST_ERRORS:
            self.close()
            raise

    def post_body(self, path: str, body: bytes, content_type: str) -> tuple[int, bytes]:
        """Return the status and the body of the response."""
        if self._connection.sock is None:
            self.fetch_settings()
        if self._connection.sock is None:  # http.client would connect again, to an unverified peer.
            raise ConnectionError("the peer closed the connection")
        try:
            return self._send_request("POST", path, body, {"Content-Type": content_type, **self._headers})
        except REQUEST_ERRORS:
            self.close()
            raise

    def request_visit_stream(self, process_id: str) -> tuple[socket.socket, int, bytes]:
        """Ask that this connection become the visit stream of the process. Return its socket and the response."""
        self.fetch_settings()
        if (stream := self._connection.sock) is None:
            raise ConnectionError("the peer closed the connection")
        address, port = stream.getsockname()[:2]
        body = json.dumps({"process": process_id, "address": address, "port": port}).encode()
        return stream, *self.post_body("/api/v1/visits", body, "application/json")

    def _send_request(self, method: str, path: str, body: bytes | None, headers: dict[str, str]) -> tuple[int, bytes]:
        self._connection.request(method, path, body, headers)
        response = self._connection.getresponse()
        retry_after = response.getheader("Retry-After", "").strip()
        self.retry_after_s = min(int(retry_after), MAX_RETRY_AFTER_S) if re.fullmatch("[0-9]{1,9}", retry_after) else 0
        return response.status, response.read()

    def close(self) -> None:
        self._connection.close()


def fetch_identity(agent: Agent) -> bool:
    """Report whether an agent answers at the HTTP address."""
    try:
        with closing(AgentConnection(agent)) as connection:
            connection.fetch_settings()
    except REQUEST_ERRORS:
        return False
    return True


def refresh_stale_identity(agent: Agent) -> None:
    """Ask in the background who listens at the HTTP address, which only the OTLP exporter polls."""
    if agent.has_queue and time.monotonic() >= agent.next_identity_time:
        agent.next_identity_time = time.monotonic() + SETTINGS_INTERVAL_S
        with suppress(RuntimeError):  # The interpreter is exiting.
            threading.Thread(target=fetch_identity, args=[agent], name="retrace-identity", daemon=True).start()
