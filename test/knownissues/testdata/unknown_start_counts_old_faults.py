"""A whole trace whose start is unknown lists a host for a fault that ended 30 s before the request.

Steps: agent-1 restarts without its buffer. 30 s later a new host joins the fleet, and its first request, a single span
whose clock is 0.5 s ahead, arrives within 1 s of its agent's start. Trigger it.

Expected: `complete`. Got: `incomplete`, listing agent-1 with `buffer_lost`. --control sends the span 3 s after the
agent's start.
"""

import os
import time

from harness import (
    BUG,
    CORRECT,
    IS_CONTROL,
    create_span,
    describe_trace,
    export_message_trace,
    is_host_listed,
    is_ready,
    run_script,
    start_cluster,
    wait_until,
)


def run_scenario():
    with start_cluster(agent_count=2) as cluster:
        export_message_trace(cluster, 0, [1])
        time.sleep(3)
        cluster.kill_node(cluster.agents[1], erase_disk=True)
        cluster.start_node(cluster.agents[1])
        time.sleep(30)
        agent, trace_id = cluster.add_agent("16MB"), os.urandom(16).hex()
        wait_until(lambda: cluster.get_status(agent), 30, "agent-2 listening")
        time.sleep(3 if IS_CONTROL else 0)
        cluster.export_spans(2, [create_span(trace_id, "root", end_s=time.time() + 0.5)])
        wait_until(lambda: is_ready(agent), 30, "agent-2 ready")
        assert cluster.trigger_trace(agent, trace_id) == 202
        trace = cluster.wait_for_finished_trace(trace_id)
        return BUG if is_host_listed(trace, "agent-1") else CORRECT, f"the whole trace has {describe_trace(trace)}"


run_script(run_scenario)
