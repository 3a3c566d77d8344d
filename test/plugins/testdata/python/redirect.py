"""Requests each URL of the arguments under one root span, through the proxy of `--proxy URL` if that comes first."""

import sys
import time

import requests
from opentelemetry import trace

import retrace_otel

agent = retrace_otel._submit_trigger.__self__._agent
while not (agent.token and agent.external_addresses):  # Until then a client span sends no breadcrumb.
    time.sleep(0.01)

session, urls = requests.Session(), sys.argv[1:]
session.trust_env = False
if urls[0] == "--proxy":
    session.proxies, urls = {"http": urls[1]}, urls[2:]
with trace.get_tracer("job").start_as_current_span("job"):
    for url in urls:
        session.get(url).raise_for_status()
