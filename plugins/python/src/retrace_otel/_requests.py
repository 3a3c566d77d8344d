"""Reports each request of http.client, on which requests, urllib3 and urllib redirect and retry within one span."""

import re
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

from opentelemetry import trace

from retrace_otel._agent import Agent, parse_address
from retrace_otel._visits import VisitProcessor

_PROXY_REQUEST_PATTERN = re.compile(rb"\S+ (https?://\S+)", re.IGNORECASE)


def observe_requests(processor: VisitProcessor, agent: Agent) -> None:
    end_headers: Callable[..., None] = HTTPConnection.endheaders

    def end_observed_headers(connection: HTTPConnection, *args: Any, **kwargs: Any) -> None:
        lines = list(getattr(connection, "_buffer", ()))
        end_headers(connection, *args, **kwargs)  # It connects if necessary, so an unsent request raises.
        context = trace.get_current_span().get_span_context()
        if context.is_valid:
            head = b"\n".join(line for line in lines if isinstance(line, bytes))
            if not _is_external(connection, head, agent):
                processor.record_request(context, head)

    HTTPConnection.endheaders = end_observed_headers  # type: ignore[assignment, method-assign]


def _is_external(connection: HTTPConnection, head: bytes, agent: Agent) -> bool:
    """A redirect may lead to a declared destination, which the span does not name."""
    pattern = agent.external_addresses
    host = str(getattr(connection, "_tunnel_host", None) or connection.host).lower()
    port = getattr(connection, "_tunnel_port", None) or connection.port
    if proxy_request := _PROXY_REQUEST_PATTERN.match(head):  # The connection's address is that of the proxy.
        host, port = parse_address(proxy_request[1].decode("latin-1"))
    return pattern is not None and bool(pattern.search(host) or pattern.search(f"{host}:{port}"))
