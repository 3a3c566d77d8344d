# Traffic for `retrace-sim run --random-faults --set seed=N`, which draws about 22 overlapping faults from the seed,
# and also upgrades, two retirements, a crash, a slow agent, and restarts and pauses of services.
# One machine, 8 cores, 8 GiB. Run time 115 s. The drain is longer than every timeout of a trace.
# Expected: zero violations with every seed.
seed: 1
warmup_s: 5
duration_s: 60
drain_s: 50
client_spans: true
ingest: {library: 0.5, plugin: 0.3, otlp: 0.2}
fleet: {hosts: 24, services: 8, buffer_bytes: 32000000, skew: 0.8, hot_hosts: 2}
background: {wrap_s: 20, hot_wrap_s: 8}
classes:
  - name: payment
    rate_per_s: 1000
    hosts: {lognormal: [4, 0.9, 24]}
    depth: {lognormal: [3, 0.5, 12]}
    fan_out: {lognormal: [2, 0.8, 20]}
    spans_per_visit: {uniform: [1, 2]}
    span_bytes: {uniform: [64, 160]}
    duration_ms: {lognormal: [120, 0.8, 1500]}
    revisit_probability: 0.05
    retry_probability: 0.03
    async_probability: 0.03
    timeout_probability: 0.02
    proxy_probability: 0.3
    redelivery_probability: 0.02
    unrecorded_probability: 0.005
    external_probability: 0.05
  - {name: gateway, rate_per_s: 50, hosts: 5, depth: 3, spans_per_visit: 2,
     proxy_probability: 0.5, redelivery_probability: 0.2, timeout_probability: 0.05, queue_ms: {uniform: [0, 300]}}
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 400, source: any, source_count: {uniform: [1, 3]},
     delay_ms: {lognormal: [50, 2, 5000]}}
  - {name: gateway_error, classes: {gateway: 1}, rate_per_s: 100}
  - {name: dependency_error, classes: {payment: 1}, rate_per_s: 3500, source: leaf, hot_share: 0.8}
