"""A coordinator stores a trace that it cannot read under its --memory-limit.

Steps: trigger a trace of 120 MB with a limit of 128 MB, and read it. --control stores 4 MB.
"""

import base64
import os

from cluster import send_request, wait_until
from harness import BUG, CORRECT, INTERNAL, IS_CONTROL, create_span, create_trace_id, run_script, start_cluster


def create_large_span(trace_id):
    payload = {"key": "payload", "value": {"stringValue": base64.b64encode(os.urandom(15_000)).decode()}}
    return create_span(trace_id, "item", None, INTERNAL) | {"attributes": [payload]}


def run_scenario():
    with start_cluster(1, 1, "600MB", ("--memory-limit", "128MB")) as cluster:
        trace_id, url = create_trace_id(), cluster.coordinators[0]["api_url"] + "/api/v1/traces"
        for _ in range(2 if IS_CONTROL else 60):
            cluster.export_spans(0, [create_large_span(trace_id) for _ in range(100)])
        cluster.wait_for_acceptance(cluster.agents[0], trace_id)

        def is_finished():
            status_code, page = send_request(url)
            return status_code == 200 and any(trace["status"] != "collecting" for trace in page["traces"])

        wait_until(is_finished, 120, "finished trace")
        status_code, _ = send_request(f"{url}/{trace_id}?spans=false")
        return {200: CORRECT, 429: BUG}[status_code], f"the read has status {status_code}"


run_script(run_scenario)
