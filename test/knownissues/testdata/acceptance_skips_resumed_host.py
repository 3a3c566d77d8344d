"""A 202 skips a host that has resumed and has not noticed that its gateway is unreachable.

The agent is paused for 4.5 s, and its path to one coordinator fails meanwhile. It resumes and acknowledges a span
over OTLP. Another host triggers the trace, and the agent loses its buffer after the 202. Each coordinator is tried,
because only the gateway matters. --control leaves out the pause.
"""

import os
import signal
import time

from cluster import is_ready, wait_until
from harness import (
    BUG,
    CORRECT,
    IS_CONTROL,
    describe_trace,
    export_message_trace,
    list_span_ids,
    run_script,
    start_cluster,
)


def check_acceptance_after_pause():
    with start_cluster(4, buffer_size="8MB") as cluster:
        agent = cluster.agents[1]
        for coordinator in cluster.coordinators * 2:
            time.sleep(7)
            if not IS_CONTROL:
                os.kill(agent["pid"], signal.SIGSTOP)
                time.sleep(4.5)
            with cluster.drop_packets([(agent, coordinator), (coordinator, agent)]):
                os.kill(agent["pid"], signal.SIGCONT)
                trace_id, spans = export_message_trace(cluster, 0, [1])
                triggered_at = time.time()
                code = cluster.trigger_trace(cluster.agents[0], trace_id)
                delay_s = time.time() - triggered_at
                cluster.kill_node(agent, erase_disk=True)
            cluster.start_node(agent)
            wait_until(lambda: is_ready(agent), 30, "agent-1 ready")
            if code == 202 and spans[1]["spanId"] not in list_span_ids(cluster.get_trace(trace_id)[1]):
                trace = cluster.wait_for_finished_trace(trace_id)
                return BUG, f"202 came after {delay_s:.2f} s, and the span of agent-1 is lost: {describe_trace(trace)}"
        return CORRECT, "the span of agent-1 was stored before each 202"


run_script(check_acceptance_after_pause, needs_namespace=True)
