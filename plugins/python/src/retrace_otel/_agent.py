"""Configuration of the local agent, and HTTP requests to it."""

import http.client
import json
import re
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import urlsplit

REQUEST_TIMEOUT_S = 12.0  # The agent answers within 10 s.
REQUEST_ERRORS = (OSError, http.client.HTTPException)

_LOOPBACK_HOSTS = {"localhost", "127.0.0.1", "::1"}
_OTLP_PORTS = {4317, 4318}


@dataclass(frozen=True)
class Config:
    host: str
    port: int
    bearer_token: str
    max_queue_size: int

    def is_agent_endpoint(self, endpoint: str) -> bool:
        """Report whether `endpoint`, a URL or "host:port", is an OTLP listener of the agent."""
        host, port = parse_address(endpoint if "//" in endpoint else f"//{endpoint}")
        return (host == self.host or {host, self.host} <= _LOOPBACK_HOSTS) and (
            port == self.port or {port, self.port} == _OTLP_PORTS
        )


def parse_address(url: str) -> tuple[str, int]:
    """Return the host and port of `url`. The host is empty if `url` is malformed."""
    try:
        parts = urlsplit(url)
        return parts.hostname or "", parts.port or (443 if parts.scheme == "https" else 80)
    except ValueError:
        return "", 0


def read_config(environment: Mapping[str, str]) -> Config:
    """Read the RETRACE_* variables, and raise ValueError for an invalid one."""
    url = environment.get("RETRACE_AGENT_URL", "").strip() or "http://127.0.0.1:4318"
    host, port = parse_address(url)
    if not host or not url.lower().startswith("http://"):
        raise ValueError(f'RETRACE_AGENT_URL="{url}" is not of the form http://HOST:PORT')
    size = environment.get("RETRACE_MAX_QUEUE_SIZE", "").strip() or "16384"
    if not re.fullmatch("[1-9][0-9]{0,7}", size):
        raise ValueError(f'RETRACE_MAX_QUEUE_SIZE="{size}" is not an integer from 1 to 99999999')
    token = environment.get("RETRACE_AGENT_TOKEN", "").strip()
    if not re.fullmatch("[!-~]*", token):
        raise ValueError("RETRACE_AGENT_TOKEN is not one word of printable ASCII")
    return Config(host, port, token, int(size))


class AgentConnection:
    """One persistent connection, for one thread. No official instrumentation traces http.client."""

    def __init__(self, config: Config) -> None:
        self._connection = http.client.HTTPConnection(config.host, config.port, timeout=REQUEST_TIMEOUT_S)
        self._headers = {"Authorization": f"Bearer {config.bearer_token}"} if config.bearer_token else {}

    def send_request(
        self, path: str, body: bytes | None = None, content_type: str = "application/json"
    ) -> tuple[int, bytes]:
        """POST `body`, or GET if it is None. Return the status and body, or raise one of REQUEST_ERRORS."""
        try:
            method = "GET" if body is None else "POST"
            self._connection.request(method, path, body, {"Content-Type": content_type, **self._headers})
            response = self._connection.getresponse()
            return response.status, response.read()
        except REQUEST_ERRORS:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()


class PropagationSettings:
    """The latest response to GET /api/v1/propagation."""

    def __init__(self) -> None:
        self.token = ""
        self.external_addresses: re.Pattern[str] | None = None

    def load_json(self, body: bytes) -> None:
        fields = json.loads(body)
        self.external_addresses = re.compile(fields["external_addresses"]) if fields["external_addresses"] else None
        self.token = fields["token"]
