"""Losses that a trace does not report. Usage: partial_traces.py NAME [--control].

--control omits the cause of the bug.
"""

import time

from cluster import send_request, wait_until
from harness import (
    BUG,
    CLIENT,
    CORRECT,
    INTERNAL,
    IS_CONTROL,
    add_attribute,
    add_payload,
    check_partial_trace_is_incomplete,
    check_span_is_stored_or_listed,
    create_span,
    create_trace_id,
    describe_trace,
    export_message_trace,
    list_span_ids,
    run_named_scenario,
    start_cluster,
    store_trace,
    trigger_and_wait,
)


def start_library_and_stock_services(cluster):
    """Return a library service on agent-0, and a stock service on agent-1 that has exported a span."""
    library, stock = cluster.start_client_service(0), cluster.start_client_service(1, "otlp")
    cluster.run_request(stock, {})
    time.sleep(5.5)
    return library, stock


def wait_for_recorded_span(cluster, trace_id, host):
    def list_spans():
        return [span["span"] for span in cluster.list_recorded_spans(trace_id) if span["host"] == host]

    return wait_until(list_spans, 20, f"span of {host} ended")[0]


def check_span_lost_in_stock_exporter():
    """One of two consumers is killed before its export. The control kills it afterward."""
    with start_cluster(2) as cluster:
        library, stock = start_library_and_stock_services(cluster)
        trace_id = cluster.run_request(library, {"consumers": [{"url": library["url"]}, {"url": stock["url"]}]})
        span_id = wait_for_recorded_span(cluster, trace_id, "agent-1")
        time.sleep(6 if IS_CONTROL else 0)
        cluster.kill_node(stock)
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        return check_span_is_stored_or_listed(trace, span_id, "agent-1")


def check_call_through_other_propagator():
    """A server span injects with a stock propagator, and its callee is killed. The control uses the library's."""
    with start_cluster(2) as cluster:
        library, stock = start_library_and_stock_services(cluster)
        handoff = {"url": stock["url"], "propagation": "library" if IS_CONTROL else "stock"}
        trace_id = cluster.run_request(library, {"handoffs": [handoff]})
        cluster.kill_node(stock)
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        assert len(trace["hosts"]) == 1, describe_trace(trace)
        return check_partial_trace_is_incomplete(trace)


def check_reused_carrier():
    """A client span and its child inject into one carrier, and only the child's callee exports a span.

    The control uses two carriers.
    """
    with start_cluster(2) as cluster:
        service = cluster.start_client_service(0)
        carrier = send_request(service["url"] + "/nested-calls", not IS_CONTROL)[1][1]
        _, trace_id, parent_id, _ = carrier["traceparent"].split("-")
        callee = create_span(trace_id, "job", {"spanId": parent_id})
        cluster.export_spans(1, [dict(callee, traceState=carrier["tracestate"])])
        return check_partial_trace_is_incomplete(trigger_and_wait(cluster, cluster.agents[0], trace_id))


def check_nested_call_with_same_address():
    """A stock client span lacks its callee, and has a child call to the same host. The control calls another host."""
    with start_cluster(2) as cluster:
        root = create_span(trace_id := create_trace_id(), "root")
        outer = add_attribute(create_span(trace_id, "charge", root, CLIENT), "server.address", "ledger")
        inner = create_span(trace_id, "get token", outer, CLIENT)
        inner = add_attribute(inner, "server.address", "auth" if IS_CONTROL else "ledger")
        cluster.export_spans(0, [root, outer, inner])
        cluster.export_spans(1, [create_span(trace_id, "token", inner)])
        return check_partial_trace_is_incomplete(trigger_and_wait(cluster, cluster.agents[0], trace_id))


def check_late_span_while_agent_is_down():
    """The only export of a late span gets a refused connection. In the control it gets 413, which is reported."""
    with start_cluster(1, buffer_size="8MB") as cluster:
        trace_id, spans, _ = store_trace(cluster)
        time.sleep(10)
        late_span = create_span(trace_id, "late", spans[0], INTERNAL)
        large_span = create_span(create_trace_id(), "x" * 20_000_000)
        body = {"resourceSpans": [{"scopeSpans": [{"spans": [large_span, late_span]}]}]}
        with cluster.stop_nodes([] if IS_CONTROL else cluster.agents):
            status_code = send_request(cluster.agents[0]["http_url"] + "/v1/traces", body, compress=True)[0]
        assert status_code == (413 if IS_CONTROL else 0), status_code
        time.sleep(15)
        return check_span_is_stored_or_listed(cluster.wait_for_finished_trace(trace_id), late_span["spanId"], "agent-0")


def check_late_span_lost_with_buffer():
    """An agent takes a late span while no coordinator runs, and loses its buffer. In the control it keeps it."""
    with start_cluster(1) as cluster:
        trace_id, spans, _ = store_trace(cluster)
        with cluster.stop_nodes(cluster.coordinators):
            cluster.export_spans(0, [late_span := create_span(trace_id, "late", spans[0], INTERNAL)])
            time.sleep(1)
            cluster.kill_node(cluster.agents[0], erase_disk=not IS_CONTROL)
            cluster.start_node(cluster.agents[0])
        cluster.wait_until_ready()
        time.sleep(20)
        return check_span_is_stored_or_listed(cluster.wait_for_finished_trace(trace_id), late_span["spanId"], "agent-0")


def check_new_request_of_expired_trace():
    """A trace expires, its hosts overwrite it, and a new host gets its ID again. In the control an old host does."""
    flags = ("--retention=10s", "--min-retention=10s")
    with start_cluster(2, buffer_size="8MB", coordinator_flags=flags) as cluster:
        trace_id, spans, _ = store_trace(cluster)
        cluster.add_agent("8MB")
        for index in 0, 1:
            cluster.wrap_buffer(index, 60_000_000)
        wait_until(lambda: cluster.get_trace(trace_id)[0] == 404, 150, "trace expired")
        index = 0 if IS_CONTROL else 2
        cluster.export_spans(index, [create_span(trace_id, "second request")])
        trace = trigger_and_wait(cluster, cluster.agents[index], trace_id)
        return check_span_is_stored_or_listed(trace, spans[1]["spanId"], "agent-1")


def check_old_loss_of_rootless_trace():
    """The root's host loses its buffer 620 s before the only other span. In the control it is 25 s."""
    with start_cluster(2) as cluster:
        cluster.export_spans(0, [root := create_span(trace_id := create_trace_id(), "root")])
        time.sleep(3)
        cluster.restart_agent(cluster.agents[0], erase_disk=True)
        time.sleep(25 if IS_CONTROL else 620)
        cluster.export_spans(1, [create_span(trace_id, "job", root)])
        trace = trigger_and_wait(cluster, cluster.agents[1], trace_id)
        return check_span_is_stored_or_listed(trace, root["spanId"], "agent-0")


def check_eviction_after_late_span():
    """A stock SDK host with a confirmed eviction gets a late span. In the control another host gets it."""
    with start_cluster(2, buffer_size="8MB", shard_count=1) as cluster:
        time.sleep(8)
        trace_id, spans = export_message_trace(cluster, 0, [0, 1])
        for _ in range(60):  # A few large spans overwrite the spans and keep the summaries.
            cluster.export_spans(1, [add_payload(create_span(create_trace_id(), "untriggered"), 200_000)])
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        assert [(entry["reason"], entry["confirmed"]) for entry in trace["missing"]] == [("evicted", True)]
        late_span = create_span(trace_id, "late", spans[0], INTERNAL)
        cluster.export_spans(0 if IS_CONTROL else 1, [late_span])
        wait_until(
            lambda: late_span["spanId"] in list_span_ids(cluster.wait_for_finished_trace(trace_id)),
            60,
            "late span stored",
        )
        trace = cluster.wait_for_finished_trace(trace_id)
        is_confirmed = any(entry["confirmed"] for entry in trace["missing"])
        return CORRECT if is_confirmed else BUG, f"after the late span: {describe_trace(trace)}"


run_named_scenario(globals())
