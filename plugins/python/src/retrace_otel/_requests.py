"""Reports each request of the clients that redirect or retry within one span: aiohttp, and those on http.client."""

import re
import sys
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

from opentelemetry import trace

from retrace_otel._agent import Agent, parse_address
from retrace_otel._visits import VisitProcessor

_AIOHTTP_SCOPE_NAME = "opentelemetry.instrumentation.aiohttp_client"
_PROXY_REQUEST_PATTERN = re.compile(rb"\S+ (https?://\S+)", re.IGNORECASE)


def observe_requests(processor: VisitProcessor, agent: Agent) -> None:
    _observe_http_client(processor, agent)
    # An import of aiohttp would slow the start of a service that does not use it.
    processor.on_first_client_span[_AIOHTTP_SCOPE_NAME] = lambda: _observe_aiohttp(processor, agent)


def _observe_aiohttp(processor: VisitProcessor, agent: Agent) -> None:
    response_type = getattr(sys.modules.get("aiohttp"), "ClientResponse", None)
    if response_type is None:
        return
    start_response = response_type.start

    def start_observed_response(response: Any, *args: Any, **kwargs: Any) -> Any:
        """It follows each request that has a connection."""
        request = response.request_info
        if not _is_declared(agent, str(request.url.host).lower(), request.url.port):
            head = ",".join(request.headers.getall("tracestate", ())).encode(errors="replace")
            processor.record_request(trace.get_current_span().get_span_context(), head)
        return start_response(response, *args, **kwargs)

    response_type.start = start_observed_response


def _observe_http_client(processor: VisitProcessor, agent: Agent) -> None:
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
    host = str(getattr(connection, "_tunnel_host", None) or connection.host).lower()
    port = getattr(connection, "_tunnel_port", None) or connection.port
    if proxy_request := _PROXY_REQUEST_PATTERN.match(head):  # The connection's address is that of the proxy.
        host, port = parse_address(proxy_request[1].decode("latin-1"))
    return _is_declared(agent, host, port)


def _is_declared(agent: Agent, host: str, port: object) -> bool:
    pattern = agent.external_addresses
    return pattern is not None and bool(pattern.search(host) or pattern.search(f"{host}:{port}"))
