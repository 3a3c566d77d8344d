"""One trigger, which the Go library resubmits, turns a whole `complete` trace `incomplete`.

Steps: a library service on agent-0 serves a request and triggers it once. A pause of agent-1, a candidate with no span
of it, delays the answer by 0.3 s, in which agent-0 is paused too, so it never reads the answer. The trace reads
`complete`. Then agent-1 is killed, and agent-0 is killed and restarted, so the library sends the trigger again.

Expected: the trace stays `complete`. Got: `incomplete`, listing agent-1. --control lets agent-0 read the answer before
the same kills.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BUG, CORRECT, IS_CONTROL, describe_trace, run_script, send_request, start_cluster


def run_scenario():
    with start_cluster(agent_count=2) as cluster, ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as origin_pause:
        origin, candidate = (cluster.start_client_service(index) for index in range(2))
        cluster.run_request(
            candidate, {"handoffs": [{"url": candidate["url"]}]}
        )  # An unlinked visit makes agent-1 a candidate of every trace.
        time.sleep(7)
        trace_id = cluster.run_request(origin, {})
        with cluster.pause_node(cluster.agents[1]):
            answer = pool.submit(send_request, origin["url"] + "/trigger", {"trace_id": trace_id, "name": "check"})
            time.sleep(0.3)
            if not IS_CONTROL:
                origin_pause.enter_context(cluster.pause_node(cluster.agents[0]))
        first = cluster.wait_for_finished_trace(trace_id)
        assert first["status"] == "complete", describe_trace(first)
        time.sleep(0.5)
        for agent in reversed(cluster.agents):
            cluster.kill_node(agent)
        origin_pause.close()
        cluster.start_node(cluster.agents[0])
        code = answer.result()[0]
        time.sleep(15)
        last = cluster.wait_for_finished_trace(trace_id)
        return CORRECT if last[
            "status"
        ] == "complete" else BUG, f"one trigger got {code}; the trace was complete and is now {describe_trace(last)}"


run_script(run_scenario, needs_client=True)
