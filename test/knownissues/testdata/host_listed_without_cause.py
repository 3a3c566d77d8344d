"""A whole trace lists a host whose only fault ended before the request started.

Steps: agent-2 restarts without its buffer and becomes ready. 3 s later a request runs on agent-0 and agent-1, with
correct clocks, and is exported over OTLP at once and triggered.

Expected: `complete`. Got: `incomplete`, listing agent-2 with `buffer_lost`, because a stock root is dated 6 s before
its arrival. --control sends the request 9 s after the restart.
"""

import time

from harness import (
    BUG,
    CORRECT,
    IS_CONTROL,
    describe_trace,
    export_message_trace,
    is_ready,
    run_script,
    start_cluster,
    wait_until,
)


def run_scenario():
    with start_cluster(agent_count=3) as cluster:
        export_message_trace(cluster, 0, [1, 2])
        time.sleep(3)
        cluster.kill_node(cluster.agents[2], erase_disk=True)
        cluster.start_node(cluster.agents[2])
        wait_until(lambda: is_ready(cluster.agents[2]), 30, "agent-2 ready")
        time.sleep(9 if IS_CONTROL else 3)
        trace_id, _ = export_message_trace(cluster, 0, [1])
        assert cluster.trigger_trace(cluster.agents[0], trace_id) == 202
        trace = cluster.wait_for_finished_trace(trace_id)
        return BUG if trace["missing"] else CORRECT, f"the whole trace has {describe_trace(trace)}"


run_script(run_scenario)
