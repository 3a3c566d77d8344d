"""A plug-in process with no visit stream that is cut off and still serves is absent from a `complete` trace.

Steps: send the watermarks of a process to agent-1, and stop. 20 s later agent-0 publishes a message, which that process
would consume too. Trigger it. --control publishes the message after 2 s.
"""

import time

from cluster import send_request
from harness import (
    IS_CONTROL,
    check_span_is_stored_or_listed,
    export_message_trace,
    run_script,
    start_cluster,
    trigger_and_wait,
)


def send_watermark(agent, sequence):
    records = f"H 1 00000000000000aa {sequence}\nW {int(time.monotonic() * 1000)}\n"
    attribute = {"key": "retrace.records", "value": {"stringValue": records}}
    marker = {"traceId": "1" * 32, "spanId": "1" * 16, "attributes": [attribute]}
    request = {"resourceSpans": [{"scopeSpans": [{"scope": {"name": "retrace.visits"}, "spans": [marker]}]}]}
    response = send_request(agent["http_url"] + "/v1/traces", request)
    assert response == (200, {}), response


def run_scenario():
    with start_cluster(agent_count=2) as cluster:
        for sequence in range(1, 70):
            send_watermark(cluster.agents[1], sequence)
            time.sleep(0.15)
        time.sleep(2 if IS_CONTROL else 20)
        trace_id, _ = export_message_trace(cluster, 0, [0])
        trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
        return check_span_is_stored_or_listed(trace, "2" * 16, "agent-1")


run_script(run_scenario)
