"""A host that is cut off for over --host-expiry and still serves is absent from a `complete` trace.

Steps: cut agent-2 off from the coordinators for 70 s. A request on agent-0 then publishes a message that agent-1 and
agent-2 consume. Trigger it. The ring of agent-2 wraps before the partition ends, and the trace is read again 20 s after
that.

Expected: `incomplete`, listing agent-2. Got: `complete` without its span until agent-2 returns. --control sends the
request 15 s into the partition. --after-return checks only the second read.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    check_span_is_stored_or_listed,
    export_message_trace,
    is_ready,
    run_script,
    start_cluster,
    wait_until,
)


def run_scenario():
    with start_cluster(agent_count=3, buffer_size="8MB") as cluster:
        export_message_trace(cluster, 0, [1, 2])
        time.sleep(3)
        with cluster.isolate_agent(cluster.agents[2]):
            time.sleep(15 if IS_CONTROL else 70)
            trace_id, spans = export_message_trace(cluster, 0, [1, 2])
            assert cluster.trigger_trace(cluster.agents[0], trace_id) == 202
            first_status, first_message = check_span_is_stored_or_listed(
                cluster.wait_for_finished_trace(trace_id), spans[2]["spanId"], "agent-2"
            )
            cluster.wrap_buffer(2, 60_000_000)
        wait_until(lambda: is_ready(cluster.agents[2]), 60, "agent-2 reconnected")
        time.sleep(20)
        status, message = check_span_is_stored_or_listed(
            cluster.wait_for_finished_trace(trace_id), spans[2]["spanId"], "agent-2"
        )
        return status if "--after-return" in sys.argv else max(
            first_status, status
        ), f"in the partition, {first_message}; after it, {message}"


run_script(run_scenario, needs_namespace=True)
