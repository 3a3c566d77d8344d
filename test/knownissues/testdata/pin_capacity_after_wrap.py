"""A252: a whole trace lists `pin_capacity` after late spans in coordinator outages, ring wraps and elections.

The agent has --spill-size 0. --control keeps the default --spill-size.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    BUG,
    CORRECT,
    INTERNAL,
    IS_CONTROL,
    add_payload,
    create_span,
    create_trace_id,
    describe_trace,
    list_span_ids,
    run_script,
    start_cluster,
)

TRACE_COUNT, ROUND_COUNT, SEED = 1000, 3, 4


def check_pin_capacity():
    generator = random.Random(SEED)
    if not IS_CONTROL:
        os.environ["RETRACE_SPILL_SIZE"] = "0"
    with start_cluster(1, buffer_size="8MB", shard_count=2) as cluster, ThreadPoolExecutor(16) as pool:
        roots = [create_span(create_trace_id(), "root") for _ in range(TRACE_COUNT)]
        expected = {root["traceId"]: {root["spanId"]} for root in roots}

        def export_late_spans(share, byte_count):
            spans = [
                add_payload(create_span(root["traceId"], "late", root, INTERNAL), byte_count)
                for root in generator.sample(roots, int(TRACE_COUNT * share))
            ]
            for offset in range(0, len(spans), 100):
                cluster.export_spans(0, spans[offset : offset + 100])
            for span in spans:
                expected[span["traceId"]].add(span["spanId"])

        cluster.export_spans(0, roots)
        list(pool.map(lambda trace_id: cluster.wait_for_acceptance(cluster.agents[0], trace_id), expected))
        list(pool.map(cluster.wait_for_finished_trace, expected))
        for _ in range(ROUND_COUNT):
            with cluster.stop_nodes(cluster.coordinators):
                for _ in range(generator.choice([1, 2, 3])):
                    export_late_spans(generator.choice([0.5, 1]), generator.choice([1000, 2000, 3000]))
                    cluster.wrap_buffer(0, generator.choice([0, 0, 400_000, 1_000_000]))
                time.sleep(1)
            cluster.wait_until_ready()
            for _ in range(4):
                time.sleep(generator.uniform(0, 2))
                with cluster.stop_nodes([generator.choice(cluster.coordinators)]):
                    cluster.wrap_buffer(0, generator.choice([0, 200_000, 600_000]))
                    export_late_spans(generator.choice([0, 0.3, 1]), 100)
                cluster.wait_until_ready()
            time.sleep(25)
            whole = [
                trace
                for trace in pool.map(cluster.wait_for_finished_trace, expected)
                if list_span_ids(trace) == expected[trace["trace_id"]]
            ]
            if listed := [
                trace for trace in whole if any(entry["reason"] == "pin_capacity" for entry in trace["missing"])
            ]:
                confirmed_count = sum(trace["gap"] == "confirmed" for trace in listed)
                counts = f"{len(listed)} of {len(whole)} whole traces list pin_capacity, {confirmed_count} confirmed"
                return BUG, f"{counts}: {describe_trace(listed[0])}"
        return CORRECT, "no whole trace lists pin_capacity"


run_script(check_pin_capacity, needs_namespace=True)
