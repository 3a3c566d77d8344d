"""Traces that have every span and are `incomplete`. Usage: whole_traces.py NAME [--control].

--control omits the cause of the bug.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import send_request, wait_until
from harness import (
    BUG,
    CLIENT,
    CORRECT,
    INTERNAL,
    IS_CONTROL,
    PRODUCER,
    add_attribute,
    add_payload,
    check_whole_trace_is_complete,
    create_span,
    create_trace_id,
    describe_trace,
    list_span_ids,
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


def check_long_request_across_takeover():
    """A triggered request outlasts its host's history, and ends over 30 s after a takeover. The control has none."""
    with start_cluster(1, buffer_size="8MB") as cluster:
        service = cluster.start_client_service(0, BackgroundRate=1200)
        time.sleep(3)
        trace_id, response = cluster.start_request(service, {"trigger": "start", "sleep_ms": 85_000})
        time.sleep(42)
        if not IS_CONTROL:
            cluster.take_over_agent(cluster.agents[0])
        response.read()
        time.sleep(8)
        return check_whole_trace_is_complete(cluster.wait_for_finished_trace(trace_id), 2)


def check_resubmission_across_election():
    """The library resubmits a trigger after another host has failed and the coordinators have restarted.

    A pause of agent-1 delays the first answer until agent-0 is paused too. The control restarts no coordinator.
    """
    with start_cluster(2) as cluster, ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as origin_pause:
        origin = cluster.start_client_service(0)
        cluster.run_request(cluster.start_client_service(1), {})
        time.sleep(7)
        trace_id = cluster.run_request(origin, {})
        with cluster.pause_node(cluster.agents[1]):
            answer = pool.submit(send_request, origin["url"] + "/trigger", {"trace_id": trace_id, "name": "check"})
            time.sleep(0.3)
            origin_pause.enter_context(cluster.pause_node(cluster.agents[0]))
        trace = cluster.wait_for_finished_trace(trace_id)
        assert trace["status"] == "complete", describe_trace(trace)
        time.sleep(0.5)
        for agent in reversed(cluster.agents):
            cluster.kill_node(agent)
        origin_pause.close()
        with cluster.stop_nodes([] if IS_CONTROL else cluster.coordinators):
            cluster.start_node(cluster.agents[0])
        answer.result()
        time.sleep(15)
        return check_whole_trace_is_complete(cluster.wait_for_finished_trace(trace_id), 2)


def check_restored_buffer_with_newer_spill():
    """The buffer directory is restored to a copy whose pin refers to spill extents that were stored and reused.

    The control omits the restore.
    """
    with start_cluster(1, 5, buffer_size="32MB") as cluster, ThreadPoolExecutor(40) as pool:
        agent, first_nodes, other_nodes = cluster.agents[0], cluster.coordinators[:3], cluster.coordinators[3:]

        def export_late_spans(root, batch_count):
            for _ in range(batch_count):
                spans = [add_payload(create_span(root["traceId"], "late", root), 8400) for _ in range(15)]
                cluster.export_spans(0, spans)
                time.sleep(0.02)
            time.sleep(1)

        def get_status_code(root):
            return send_request(f"{first_nodes[0]['api_url']}/api/v1/traces/{root['traceId']}")[0]

        cluster.export_spans(0, roots := [create_span(create_trace_id(), "root") for _ in range(40)])
        list(pool.map(lambda root: trigger_and_wait(cluster, agent, root["traceId"]), roots))
        time.sleep(10)
        with cluster.stop_nodes(other_nodes):
            time.sleep(4)
            codes = list(pool.map(get_status_code, roots))
            first_root, second_root = [root for root, code in zip(roots, codes, strict=True) if code == 200][:2]
            with cluster.stop_nodes(first_nodes):
                export_late_spans(first_root, 100)
                export_late_spans(roots[codes.index(503)], 60)  # This pin keeps the last write of the spill file.
                with cluster.stop_nodes([agent]):
                    copies = {path: path.read_bytes() for path in Path(agent["buffer_dir"]).iterdir() if path.is_file()}
            wait_until(lambda: cluster.get_status(agent).get("pin_count") == 1, 60, "release of the first pin")
            with cluster.stop_nodes(first_nodes):
                export_late_spans(second_root, 80)
                with cluster.stop_nodes([agent]):
                    for path, content in [] if IS_CONTROL else copies.items():
                        path.write_bytes(content)
        cluster.wait_until_ready()
        time.sleep(15)
        trace = cluster.wait_for_finished_trace(first_root["traceId"])
        assert len(list_span_ids(trace)) == 1501, describe_trace(trace)
        is_confirmed = any(entry["confirmed"] for entry in trace["missing"])
        return BUG if is_confirmed else CORRECT, f"the whole trace has {describe_trace(trace)}"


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
