# Traversal latency with no fan-out to hide it: chains of up to 40 calls, with cycles, triggered at the far end.
# One machine, 32 cores. Run time 50 s.
# Expected: complete ratio >= 99.9%; p99 from trigger to last host pinned < 250 ms.
seed: 12
warmup_s: 10
duration_s: 30
drain_s: 10
payload: attributes
fleet: {hosts: 96, services: 48, buffer_bytes: 32000000}
background: {wrap_s: 10}
classes:
  - name: pipeline
    rate_per_s: 2000
    hosts: {uniform: [10, 41]}
    depth: 40
    spans_per_visit: {uniform: [1, 3]}
    span_bytes: {uniform: [150, 600]}
    duration_ms: {lognormal: [300, 0.6, 2000]}
    revisit_probability: 0.2
triggers:
  - {name: stage_error, classes: {pipeline: 1}, rate_per_s: 4000, source: leaf}
