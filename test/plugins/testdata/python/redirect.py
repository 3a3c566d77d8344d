"""Requests each URL of the arguments under one root span."""

import sys

import requests
from opentelemetry import trace

with trace.get_tracer("job").start_as_current_span("job"):
    for url in sys.argv[1:]:
        requests.get(url).raise_for_status()
