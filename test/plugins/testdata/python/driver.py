"""Runs the commands of driver_test.go."""

import json
import multiprocessing
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from importlib import import_module
from types import MappingProxyType

from opentelemetry import propagate, trace
from opentelemetry.context import Context
from opentelemetry.propagators.composite import CompositePropagator
from opentelemetry.propagators.textmap import default_getter, default_setter
from opentelemetry.trace import Link, SpanKind
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
from span_generator import generate_spans

import retrace_otel

tracer = trace.get_tracer("driver")
spans = {}


def get_context(name):
    return trace.set_span_in_context(spans[name]) if name else Context()


def get_parent(command):
    headers = command.get("headers")
    return propagate.extract(headers) if headers else get_context(command.get("parent"))


class ReadOnlyDict(dict):
    def __setitem__(self, key, value):
        raise TypeError("read-only")


class CopyingPropagator(CompositePropagator):
    def inject(self, carrier, context=None, setter=default_setter):
        super().inject(headers := {}, context)
        for key, value in headers.items():
            setter.set(carrier, key, value)


def start_span(command):
    parent = get_parent(command)
    linked = [command["link"]] if "link" in command else command.get("links", [])
    links = [Link(trace.get_current_span(get_parent(link)).get_span_context()) for link in linked]
    scoped = trace.get_tracer(command["scope"]) if "scope" in command else tracer
    name = command["span"]
    spans[name] = scoped.start_span(name, parent, SpanKind(command["kind"] - 1), command.get("attributes"), links)
    context = spans[name].get_span_context()
    own_tracer = json.dumps(type(spans[name]).__name__ == "DirectSpan")
    return {"trace_id": f"{context.trace_id:032x}", "span_id": f"{context.span_id:016x}", "own_tracer": own_tracer}


def serve_requests(command):
    attributes = command.get("attributes")
    for _ in range(command["count"]):
        parent = propagate.extract(dict(command.get("headers", {})), get_context(command.get("parent")))
        with (
            tracer.start_as_current_span("server", parent, SpanKind.SERVER, attributes),
            tracer.start_as_current_span("internal"),
            tracer.start_as_current_span("client", kind=SpanKind.CLIENT, attributes=attributes),
        ):
            propagate.inject({})


def serve_with_signals(command):
    """A timer's handler alternately ends a span and raises an exception."""
    state = {"is_serving": False, "count": 0}

    def handle_signal(*_):
        state["count"] += 1
        if state["is_serving"]:
            state["is_serving"] = False
            if state["count"] % 2:
                raise KeyboardInterrupt
            tracer.start_span("handler", Context()).end()

    signal.signal(signal.SIGALRM, handle_signal)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    while state["count"] < command["count"]:
        with suppress(KeyboardInterrupt):
            state["is_serving"] = True
            tracer.start_span("server", Context()).end()
            state["is_serving"] = False
    signal.setitimer(signal.ITIMER_REAL, 0)


def fork_idle_child():
    if (pid := os.fork()) == 0:
        time.sleep(600)
        os._exit(0)
    return {"pid": str(pid)}


def kill_after_span(command):
    with tracer.start_as_current_span("task", get_parent(command)):
        tracer.start_span("step").end()
        os.kill(os.getpid(), signal.SIGKILL)


def trigger_after_main_thread(name):
    threading.main_thread().join()
    retrace_otel.trigger(name, "1" * 32)


def set_all_fields(span):
    span.set_attributes({"text": "é" * 200, "empty": "", "zero": 0, "negative": -5, "ratio": 0.5, "flag": False})
    span.set_status(trace.StatusCode.ERROR, "declined")
    match span.name:
        case "arrays":
            span.set_attribute("array", ["a", "b"])
        case "events":
            span.add_event("event", {"count": 1})


def receive_request(name, headers):
    carrier, getter = headers, default_getter
    match name:
        case "read_only":
            carrier = MappingProxyType(headers)
        case "read_only_dict":
            carrier = ReadOnlyDict(headers)
        case "wsgi":
            carrier = {f"HTTP_{key.upper()}": value for key, value in headers.items()}
            getter = import_module("opentelemetry.instrumentation.wsgi").wsgi_getter
        case "asgi":
            carrier = {"asgi": {}, "headers": [(key.encode(), value.encode()) for key, value in headers.items()]}
            getter = import_module("opentelemetry.instrumentation.asgi").asgi_getter
    tracer.start_span("server", propagate.extract(carrier, getter=getter), SpanKind.SERVER).end()
    return {"tracestate": getter.get(carrier, "tracestate")[0]}


def run_command(command):
    result = {}
    match command["op"]:
        case "start":
            result = start_span(command)
        case "inject":
            result = command.get("headers", {})
            propagate.inject(result, get_context(command["span"]))
        case "add_links":
            for link in command["links"]:
                spans[command["span"]].add_link(trace.get_current_span(get_parent(link)).get_span_context())
        case "end":
            spans[command["span"]].end()
        case "set_all_fields":
            set_all_fields(spans[command["span"]])
        case "serve":
            serve_requests(command)
        case "serve_with_signals":
            serve_with_signals(command)
        case "fork_idle_child":
            result = fork_idle_child()
        case "serve_in_threads":
            sys.setswitchinterval(1e-5)
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(serve_requests, [command] * 8))
        case "generate":
            generate_spans(tracer, command["count"], command["rate"])
        case "flush":
            result = {"is_flushed": str(trace.get_tracer_provider().force_flush(3_600_000))}
        case "trigger_after_main_thread":
            threading.Thread(target=trigger_after_main_thread, args=[command["name"]]).start()
        case "serve_in_pool":
            import_module("retrace_otel._exporter").CHILD_WAIT_S = 60  # The result must not depend on the load.
            with multiprocessing.get_context("fork").Pool(2) as pool:
                pool.map(serve_requests, [command] * 4)
        case "serve_in_fork" | "kill_in_fork":
            target = serve_requests if command["op"] == "serve_in_fork" else kill_after_span
            child = multiprocessing.get_context("fork").Process(target=target, args=[command])
            child.start()
            child.join()
        case "replace_propagator":
            part = TraceContextTextMapPropagator() if command["name"] == "replace" else propagate.get_global_textmap()
            propagator_type = CopyingPropagator if command["name"] == "copy" else CompositePropagator
            propagate.set_global_textmap(propagator_type([part]))
        case "patch_with_gevent":
            import_module("gevent.monkey").patch_all(ssl=False)
        case "receive":
            result = receive_request(command["name"], command["headers"])
        case "trigger":
            with trace.use_span(spans.get(command.get("span"), trace.INVALID_SPAN)):
                outcome = retrace_otel.trigger(command["name"], command.get("trace_id")).result()
                result = {"code": outcome.code, "message": outcome.message, "stored": json.dumps(outcome.stored)}
    return result


for line in sys.stdin:
    print(json.dumps(run_command(json.loads(line))), flush=True)
