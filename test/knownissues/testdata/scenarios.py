"""Bugs of storage, recovery and export. Usage: scenarios.py NAME [--control]. --control omits the cause of the bug."""

import contextlib
import gzip
import http.server
import os
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import send_request, wait_until
from harness import (
    BUG,
    CORRECT,
    INTERNAL,
    IS_CONTROL,
    add_attribute,
    add_payload,
    create_span,
    create_trace_id,
    is_host_listed,
    list_span_ids,
    run_named_scenario,
    start_cluster,
    store_trace,
    trigger_and_wait,
)

MEMORY_BOUND_MB = 128 * 1.1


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


def check_memory_bound(cluster):
    texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.coordinators]
    peak_mb = max(int(text.split("VmHWM:")[1].split()[0]) * 1024 // 10**6 for text in texts)
    return BUG if peak_mb > MEMORY_BOUND_MB else CORRECT, f"peak of {peak_mb} MB with --memory-limit=128MB"


def store_large_trace(cluster, trace_id, size_mb):
    cluster.export_spans(0, [root := create_span(trace_id, "root")])
    for _ in range(size_mb):
        cluster.export_spans(0, [add_payload(create_span(trace_id, "step", root, INTERNAL), 10**6)])
    cluster.wait_for_acceptance(cluster.agents[0], trace_id)
    url = cluster.coordinators[0]["api_url"] + "/api/v1/traces?status=complete"  # A read would exceed the limit.
    wait_until(lambda: (send_request(url)[1] or {}).get("traces"), 90, "large trace complete")


@contextlib.contextmanager
def start_destination():
    """Yield the URL of an OTLP/HTTP server, and the list of the request bodies that it has accepted."""
    bodies = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            body = gzip.decompress(body) if self.headers["Content-Encoding"] == "gzip" else body
            bodies.append(body)
            self.send_response(200)
            self.send_header("Content-Type", "application/x-protobuf")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", bodies


def check_purge_of_large_page():
    """A trace of 60 MB is copied into one erasure-coded page under --memory-limit=4GB, and purged under 128 MB.

    The copy follows a second trigger after the expiry margin. The control has three coordinators, so whole copies.
    """
    trace_id, flags = create_trace_id(), ("--memory-limit=4GB", "--retention=4m")
    with start_cluster(1, 3 if IS_CONTROL else 4, "512MB", flags, shard_count=1) as cluster:
        store_large_trace(cluster, trace_id, 60)
        time.sleep(40)
        cluster.wait_for_acceptance(cluster.agents[0], trace_id, "again")
        time.sleep(15)
        with cluster.stop_nodes(cluster.coordinators):
            for node in cluster.coordinators:
                node["command"] += ["--memory-limit=128MB"]
        cluster.wait_until_ready()
        result = cluster.run_command("delete", trace_id, "--purge")
        assert result.returncode == 0, result.stderr
        return check_memory_bound(cluster)


def check_large_trace_triggered_at_size_cap():
    """A trace above a sixteenth of --memory-limit is triggered again at the size cap. The control omits that."""
    flags = ("--memory-limit=128MB", "--max-shard-size=64MB", "--min-retention=40s")
    with start_cluster(1, buffer_size="256MB", coordinator_flags=flags, shard_count=1) as cluster:

        def trigger_new_trace(byte_count):
            cluster.export_spans(0, [span := add_payload(create_span(create_trace_id(), "root"), byte_count)])
            return cluster.trigger_trace(cluster.agents[0], span["traceId"])

        store_large_trace(cluster, trace_id := create_trace_id(), 30)
        for _ in range(8):
            trigger_new_trace(10**6)
        time.sleep(45)
        assert cluster.get_trace(trace_id)[0] != 404, "the large trace has expired"
        if not IS_CONTROL:
            cluster.wait_for_acceptance(cluster.agents[0], trace_id, "again")
        status_codes = []
        for _ in range(130):
            status_codes.append(trigger_new_trace(400_000))
            time.sleep(0.4)
        return BUG if 429 in status_codes else CORRECT, f"{status_codes.count(429)} of 130 triggers got 429"


def check_span_edited_by_collector():
    """A span arrives directly, and again with a value that a Collector has replaced. The control replaces none."""
    with start_cluster(1) as cluster:
        span = create_span(create_trace_id(), "root")
        for region in "west", "west" if IS_CONTROL else "us-west":
            cluster.export_spans(0, [add_attribute(span, "region", region)])
        trace = trigger_and_wait(cluster, cluster.agents[0], span["traceId"])
        span_count = sum(len(scope["spans"]) for group in trace["resourceSpans"] for scope in group["scopeSpans"])
        return BUG if span_count > 1 else CORRECT, f"the API returns the span {span_count} times"


def check_revision_after_expiry():
    """An exported trace expires, gets a span and is triggered again. The control has a retention of 10 minutes."""
    retention = "10m" if IS_CONTROL else "20s"
    with start_destination() as (url, bodies):
        flags = (f"--retention={retention}", "--min-retention=10s", f"--export-endpoint={url}")
        with start_cluster(1, coordinator_flags=flags, shard_count=1) as cluster:

            def wait_for_exported_revision(span):
                span_id = bytes.fromhex(span["spanId"])
                body = wait_until(lambda: next((body for body in bodies if span_id in body), None), 60, "export")
                # The key is followed by an AnyValue whose string_value has one digit.
                return max(map(int, re.findall(rb"retrace\.revision\x12\x03\x0a\x01(\d)", body)))

            trace_id, spans, _ = store_trace(cluster)
            first_revision = wait_for_exported_revision(spans[0])
            wait_until(lambda: IS_CONTROL or cluster.get_trace(trace_id)[0] == 404, 150, "trace expired")
            cluster.export_spans(0, [span := create_span(trace_id, "late", spans[0], INTERNAL)])
            trigger_and_wait(cluster, cluster.agents[0], trace_id)
            revision = wait_for_exported_revision(span)
            return CORRECT if revision > first_revision else BUG, f"revision {revision} followed {first_revision}"


def check_late_spans_in_outage_after_storm():
    """A storm displaces the keys of earlier traces, whose late spans then arrive in an outage. The control has none."""
    with start_cluster(2, buffer_size="8MB") as cluster, ThreadPoolExecutor(32) as pool:
        roots = [create_span(create_trace_id(), "root") for _ in range(600)]
        cluster.export_spans(0, roots)
        trace_ids = [root["traceId"] for root in roots]
        list(pool.map(lambda trace_id: cluster.wait_for_acceptance(cluster.agents[0], trace_id), trace_ids))
        list(pool.map(cluster.wait_for_finished_trace, trace_ids))
        cluster.submit_storm(cluster.start_client_service(0), 0 if IS_CONTROL else 100_000)
        time.sleep(2)
        late_spans = [add_payload(create_span(root["traceId"], "late", root), 2000) for root in roots]
        with cluster.stop_nodes(cluster.coordinators):
            for offset in range(0, len(late_spans), 100):
                cluster.export_spans(1, late_spans[offset : offset + 100])
            time.sleep(2)
            cluster.wrap_buffer(1, 16_000_000)
        cluster.wait_until_ready()
        time.sleep(45)
        traces = list(pool.map(cluster.wait_for_finished_trace, trace_ids))
        partial = [trace for trace in traces if len(list_span_ids(trace)) < 2]
        listed_count = sum(is_host_listed(trace, "agent-1") for trace in partial)
        return BUG if partial else CORRECT, f"{len(partial)} of 600 late spans are lost, {listed_count} of them listed"


run_named_scenario(globals())
