"""A trace is complete while a host's first stock span waits in its exporter. --control lets that host export an earlier
span.

With --idle (11 minutes), the host has exported before, but not for 10 minutes.
"""

import sys
import time

from harness import IS_CONTROL, check_span_is_stored_or_listed, run_script, start_cluster, trigger_and_wait


def run_scenario():
    with start_cluster(agent_count=2) as cluster:
        library, stock = cluster.start_client_service(0), cluster.start_client_service(1, "otlp")
        is_idle = "--idle" in sys.argv and not IS_CONTROL
        if IS_CONTROL or is_idle:
            cluster.run_request(stock, {})
        time.sleep(610.5 if is_idle else 5.5)
        trace_id = cluster.run_request(library, {"consumers": [{"url": library["url"]}, {"url": stock["url"]}]})
        time.sleep(0.3)
        span = next(span for span in cluster.list_recorded_spans(trace_id) if span["host"] == "agent-1")
        return check_span_is_stored_or_listed(
            trigger_and_wait(cluster, cluster.agents[0], trace_id), span["span"], "agent-1"
        )


run_script(run_scenario, needs_client=True)
