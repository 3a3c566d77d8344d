"""Requests each URL of the arguments under one root span."""

import asyncio
import sys

import aiohttp
from opentelemetry import trace

import retrace_otel


async def request_urls(urls: list[str]) -> None:
    with trace.get_tracer("job").start_as_current_span("job"):
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            for url in urls:
                await session.get(url)


retrace_otel.trigger("ready", "1" * 32).result()  # The plug-in then has its token.
asyncio.run(request_urls(sys.argv[1:]))
