"""Traces that have every span and are `incomplete`. Usage: whole_traces.py NAME [--control].

--control omits the cause of the bug.
"""

import time

from cluster import send_request, wait_until
from harness import (
    CLIENT,
    INTERNAL,
    IS_CONTROL,
    PRODUCER,
    add_attribute,
    check_whole_trace_is_complete,
    create_span,
    create_trace_id,
    run_named_scenario,
    start_cluster,
    trigger_and_wait,
)


def check_full_tracestate():
    """An internal span whose tracestate has 32 members calls a library service. The control has 31."""
    with start_cluster(2) as cluster:
        caller, callee = cluster.start_client_service(0), cluster.start_client_service(1)
        cluster.export_spans(0, [root := create_span(trace_id := create_trace_id(), "publish", kind=PRODUCER)])
        carrier = {
            "traceparent": f"00-{trace_id}-{root['spanId']}-01",
            "tracestate": ",".join(f"v{index}=1" for index in range(31 if IS_CONTROL else 32)),
        }
        task = {"handoffs": [{"url": callee["url"], "propagation": "library"}]}
        send_request(caller["url"] + "/consume", {"carrier": carrier, "background": [task]})
        wait_until(lambda: len(cluster.list_recorded_spans(trace_id)) == 6, 20, "all spans ended")
        return check_whole_trace_is_complete(trigger_and_wait(cluster, cluster.agents[0], trace_id), 7)


def check_restart_after_message():
    """An unrelated agent restarts 1 s after a library request with a message. The control has a call instead."""
    with start_cluster(3) as cluster:
        services = [cluster.start_client_service(index) for index in range(3)]
        for service in services:
            cluster.run_request(service, {})
        time.sleep(7)
        plan = {"calls" if IS_CONTROL else "consumers": [{"url": services[1]["url"]}]}
        trace_id = cluster.run_request(services[0], plan)
        cluster.wait_for_acceptance(cluster.agents[0], trace_id)
        if IS_CONTROL:
            cluster.wait_for_finished_trace(trace_id)
        else:
            time.sleep(1)
        cluster.restart_agent(cluster.agents[2])
        trace = cluster.wait_for_finished_trace(trace_id)
        return check_whole_trace_is_complete(trace, len(cluster.list_recorded_spans(trace_id)))


def check_nested_call_with_alias():
    """A stock client span names its callee by host, and its lower layer by IP address. The control uses the host."""
    with start_cluster(2) as cluster:
        root = create_span(trace_id := create_trace_id(), "root")
        outer = add_attribute(create_span(trace_id, "charge", root, CLIENT), "server.address", "ledger")
        inner = create_span(trace_id, "POST", outer, CLIENT)
        inner = add_attribute(inner, "server.address", "ledger" if IS_CONTROL else "192.0.2.1")
        cluster.export_spans(0, [root, outer, inner])
        cluster.export_spans(1, [create_span(trace_id, "charge", inner)])
        return check_whole_trace_is_complete(trigger_and_wait(cluster, cluster.agents[0], trace_id), 4)


def check_wrapper_of_database_call():
    """A client span with no address has only a database call below it. In the control it is an internal span."""
    with start_cluster(1) as cluster:
        root = create_span(trace_id := create_trace_id(), "root")
        wrapper = create_span(trace_id, "load", root, INTERNAL if IS_CONTROL else CLIENT)
        query = add_attribute(create_span(trace_id, "GET", wrapper, CLIENT), "db.system.name", "redis")
        cluster.export_spans(0, [root, wrapper, query])
        return check_whole_trace_is_complete(trigger_and_wait(cluster, cluster.agents[0], trace_id), 3)


def check_edge_host_with_short_history():
    """The ring of an edge service's host wraps before the request. In the control it does not."""
    with start_cluster(1, buffer_size="8MB") as cluster:
        cluster.apply_settings("edge_services: [service-0]")
        if not IS_CONTROL:
            cluster.overwrite_history(0)
        time.sleep(10)
        cluster.export_spans(0, [create_span(trace_id := create_trace_id(), "entry", {"spanId": "01" * 8})])
        return check_whole_trace_is_complete(trigger_and_wait(cluster, cluster.agents[0], trace_id), 1)


def check_continuous_triggers():
    """A trace with a stock span is triggered every 2 s, and read after 44 s. In the control they end after 20 s."""
    with start_cluster(1) as cluster:
        cluster.export_spans(0, [create_span(trace_id := create_trace_id(), "root")])
        for index in range(23):
            time.sleep(2)
            if index < 10 or not IS_CONTROL:
                cluster.wait_for_acceptance(cluster.agents[0], trace_id)
        return check_whole_trace_is_complete(cluster.get_trace(trace_id)[1], 1)


run_named_scenario(globals())
