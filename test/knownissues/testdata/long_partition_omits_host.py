"""A host that is cut off for over --host-expiry and still serves is absent from a `complete` trace.

Steps: cut agent-2 off from the coordinators for 90 s. A request on agent-0 then publishes a message that agent-1 and
agent-2 consume. Trigger it. --control sends the request 15 s into the partition.
"""

import time

from harness import (
    IS_CONTROL,
    check_span_is_stored_or_listed,
    export_message_trace,
    run_script,
    start_cluster,
    trigger_and_wait,
)


def run_scenario():
    with start_cluster(agent_count=3) as cluster:
        export_message_trace(cluster, 0, [1, 2])
        time.sleep(3)
        with cluster.isolate_agent(agent := cluster.agents[2]):
            time.sleep(15 if IS_CONTROL else 90)
            trace_id, spans = export_message_trace(cluster, 0, [1, 2])
            trace = trigger_and_wait(cluster, cluster.agents[0], trace_id)
            cluster.kill_node(agent)
        return check_span_is_stored_or_listed(trace, spans[2]["spanId"], "agent-2")


run_script(run_scenario, needs_namespace=True)
