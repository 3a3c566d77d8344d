"""Reports each request of http.client, on which requests, urllib3 and urllib redirect and retry within one span."""

from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

from opentelemetry import trace

from retrace_otel._agent import Agent
from retrace_otel._visits import VisitProcessor


def observe_requests(processor: VisitProcessor, agent: Agent) -> None:
    end_headers: Callable[..., None] = HTTPConnection.endheaders

    def end_observed_headers(connection: HTTPConnection, *args: Any, **kwargs: Any) -> None:
        lines = list(getattr(connection, "_buffer", ()))
        end_headers(connection, *args, **kwargs)  # It connects if necessary, so an unsent request raises.
        context = trace.get_current_span().get_span_context()
        if context.is_valid and not _is_external(connection, agent):
            processor.record_request(context, b"\n".join(line for line in lines if isinstance(line, bytes)))

    HTTPConnection.endheaders = end_observed_headers  # type: ignore[assignment, method-assign]


def _is_external(connection: HTTPConnection, agent: Agent) -> bool:
    """A redirect may lead to a declared destination, which the span does not name."""
    pattern = agent.external_addresses
    host = str(getattr(connection, "_tunnel_host", None) or connection.host).lower()
    port = getattr(connection, "_tunnel_port", None) or connection.port
    return pattern is not None and bool(pattern.search(host) or pattern.search(f"{host}:{port}"))
