"""Usage: scenarios.py NAME [--control]. Runs check_NAME. --control omits the cause of the bug."""

import os
import shutil
import sys
import time
from pathlib import Path

from cluster import is_ready, send_request, wait_until
from harness import (
    BUG,
    CORRECT,
    IS_CONTROL,
    check_span_is_stored_or_listed,
    create_span,
    describe_trace,
    export_message_trace,
    run_script,
    start_cluster,
    trigger_and_wait,
)


def store_trace(cluster):
    trace_id, spans = export_message_trace(cluster, 0, list(range(len(cluster.agents))))
    trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
    return trace_id, spans, trace


def recover_from_last_coordinator(cluster):
    """Erase the first two of three coordinators, and force a recovery from the third."""
    for index, node in enumerate(cluster.coordinators):
        cluster.kill_node(node, erase_disk=index < 2)
    for node in cluster.coordinators:
        cluster.start_node(node)
    time.sleep(3)
    arguments = ("admin", "force-recovery", "--accept-data-loss")
    wait_until(lambda: cluster.run_command(*arguments, node_index=2).returncode == 0, 90, "forced recovery")
    cluster.wait_until_ready()


def check_trigger_after_expiry_and_overwrite():
    flags = ("--retention=10s", "--min-retention=10s")
    with start_cluster(2, buffer_size="8MB", coordinator_flags=flags) as cluster:
        trace_id, spans, _ = store_trace(cluster)
        wait_until(lambda: cluster.get_trace(trace_id)[0] == 404, 150, "trace expired")
        cluster.wrap_buffer(1, 0 if IS_CONTROL else 60_000_000)
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        return check_span_is_stored_or_listed(trace, spans[1]["spanId"], "agent-1")


def check_refused_late_span():
    with start_cluster(1, buffer_size="8MB") as cluster:
        trace_id, spans, _ = store_trace(cluster)
        late_span = create_span(trace_id, "late", spans[0], kind=1)
        other_span = create_span(os.urandom(16).hex(), "x" * (1 if IS_CONTROL else 20_000_000))
        body = {"resourceSpans": [{"scopeSpans": [{"spans": [other_span, late_span]}]}]}
        status_code = send_request(cluster.agents[0]["http_url"] + "/v1/traces", body, compress=True)[0]
        assert status_code == (200 if IS_CONTROL else 413), status_code
        time.sleep(15)
        return check_span_is_stored_or_listed(cluster.wait_for_finished_trace(trace_id), late_span["spanId"], "agent-0")


def check_span_lost_in_stock_exporter():
    with start_cluster(2) as cluster:
        library, stock = cluster.start_client_service(0), cluster.start_client_service(1, "otlp")
        cluster.run_request(stock, {})
        time.sleep(5.5)
        trace_id = cluster.run_request(library, {"consumers": [{"url": library["url"]}, {"url": stock["url"]}]})
        time.sleep(6 if IS_CONTROL else 0.5)
        span = next(span for span in cluster.list_recorded_spans(trace_id) if span["host"] == "agent-1")
        cluster.kill_node(stock)
        return check_span_is_stored_or_listed(
            trigger_and_wait(cluster, cluster.agents[0], trace_id), span["span"], "agent-1"
        )


def check_deletion_after_recovery():
    with start_cluster(1, shard_count=1) as cluster:
        trace_id, _, _ = store_trace(cluster)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_node(cluster.coordinators[2])
        wait_until(lambda: cluster.run_command("delete", trace_id).returncode == 0, 30, "deletion")
        recover_from_last_coordinator(cluster)
        time.sleep(5)
        status_code = cluster.get_trace(trace_id)[0]
        assert status_code in (200, 404), status_code
        return BUG if status_code == 200 else CORRECT, f"a read of the deleted trace got {status_code}"


def check_accepted_trace_after_recovery():
    with start_cluster(1, shard_count=1) as cluster:
        store_trace(cluster)
        if not IS_CONTROL:
            cluster.kill_node(cluster.coordinators[2])
        trace_id, _, _ = store_trace(cluster)
        recover_from_last_coordinator(cluster)
        status_code = cluster.get_trace(trace_id)[0]
        assert status_code in (200, 404), status_code
        return BUG if status_code == 404 else CORRECT, f"a read of the accepted trace got {status_code}"


def check_redaction_after_recovery():
    card_number = "4111111111111111"
    with start_cluster(1, shard_count=1) as cluster:
        cluster.kill_node(cluster.coordinators[2])
        time.sleep(3)
        cluster.apply_settings("redaction: {card_numbers: true}")
        time.sleep(5)
        if not IS_CONTROL:
            cluster.kill_node(cluster.agents[0])
        recover_from_last_coordinator(cluster)
        agent, trace_id = cluster.add_agent("16MB"), os.urandom(16).hex()
        wait_until(lambda: is_ready(agent), 30, "agent-1 ready")
        attributes = [{"key": "card", "value": {"stringValue": card_number}}]
        cluster.export_spans(1, [dict(create_span(trace_id, "root"), attributes=attributes)])
        is_stored = card_number in str(trigger_and_wait(cluster, agent, trace_id))
        return BUG if is_stored else CORRECT, f"the new agent stored the card number: {is_stored}"


def check_majority_after_power_loss():
    with start_cluster(1, shard_count=1) as cluster:
        for node in cluster.coordinators:
            cluster.kill_node(node)
            shutil.rmtree(node["mark_dir"])
        for node in cluster.coordinators[: 3 if IS_CONTROL else 2]:
            cluster.start_node(node)
        time.sleep(30)
        status_code = cluster.trigger_trace(cluster.coordinators[0], os.urandom(16).hex())
        return CORRECT if status_code == 202 else BUG, f"30 s after the restart, a trigger got {status_code}"


def check_memory_of_large_trace():
    with start_cluster(8, buffer_size="64MB", coordinator_flags=("--memory-limit", "128MB"), shard_count=12) as cluster:
        trace_id, spans = export_message_trace(cluster, 0, [0])
        for index in range(8 if IS_CONTROL else 160):
            attributes = [{"key": "payload", "value": {"stringValue": os.urandom(600_000).hex()}}]
            cluster.export_spans(
                index % 8, [dict(create_span(trace_id, "step", spans[0], kind=1), attributes=attributes)]
            )
        cluster.trigger_trace(cluster.agents[0], trace_id)
        time.sleep(10)
        texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.coordinators]
        peak_mb = max(int(text.split("VmHWM:")[1].split()[0]) * 1024 // 10**6 for text in texts)
        return BUG if peak_mb > 128 * 1.1 else CORRECT, f"peak of {peak_mb} MB with --memory-limit=128MB"


def check_superseded_span():
    with start_cluster(1) as cluster:
        span = create_span(os.urandom(16).hex(), "root")
        cluster.export_spans(0, [span if IS_CONTROL else dict(span, endTimeUnixNano="0")])
        cluster.export_spans(0, [span])
        trace = trigger_and_wait(cluster, cluster.agents[0], span["traceId"])
        span_count = sum(len(scope["spans"]) for group in trace["resourceSpans"] for scope in group["scopeSpans"])
        return BUG if span_count > 1 else CORRECT, f"the API returns the span {span_count} times"


def check_call_before_connection():
    with start_cluster(2) as cluster:
        callee = cluster.start_client_service(1)
        socket_path = Path(cluster.agents[0]["socket"])
        link_path = socket_path.with_suffix(".link")
        if not IS_CONTROL:
            cluster.agents[0]["socket"] = str(link_path)
        caller = cluster.start_client_service(0, wait_for_agent=IS_CONTROL)
        time.sleep(2)
        trace_id = send_request(caller["url"] + "/inject", {"url": callee["url"]})[1]
        link_path.symlink_to(socket_path)
        wait_until(lambda: send_request(caller["url"] + "/health")[1]["connected"], 20, "caller connected")
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        assert len(trace["hosts"]) == 2, describe_trace(trace)
        is_unresolved = any(entry["reason"] == "call_unresolved" for entry in trace["missing"])
        return BUG if is_unresolved else CORRECT, describe_trace(trace)


def check_duplicate_host_after_failover():
    with start_cluster(2, shard_count=1) as cluster:
        agent = cluster.add_agent("16MB", *([] if IS_CONTROL else ["--host", "agent-1"]))
        time.sleep(12)
        trace_id, spans = export_message_trace(cluster, 0, [0, 2])
        for node in (agent, *cluster.coordinators):
            cluster.kill_node(node)
        for node in cluster.coordinators:
            cluster.start_node(node)
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        return check_span_is_stored_or_listed(trace, spans[2]["spanId"], "agent-2" if IS_CONTROL else "agent-1")


run_script(globals()["check_" + sys.argv[1]], needs_client=True)
