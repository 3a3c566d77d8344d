# The traffic of production.yaml at 21,000/s, and one disk stall of 1.5 s on each coordinator in turn. One machine, 14 cores. Run time 92 s.
# For one stall of 60 s on a leader, add these flags:
#   --set duration_s=80 --set triggers.1.end_s=80 --set 'faults.0={at_s: 12, action: stall_disk, target: coordinator_leader, duration_s: 60}'
# Expected in both, per trigger name: complete ratio >= 99.9%.
seed: 11
warmup_s: 3
duration_s: 44
drain_s: 45
client_spans: true
ingest: {library: 0.3, plugin: 0.5, otlp: 0.2}
fleet: {hosts: 100, services: 15, buffer_bytes: 64000000, skew: 0.8, hot_hosts: 8}
background: {wrap_s: 100}
classes:
  - name: payment
    rate_per_s: 2000
    hosts: {lognormal: [4, 0.9, 100]}
    depth: {lognormal: [3, 0.5, 12]}
    fan_out: {lognormal: [2, 0.8, 50]}
    spans_per_visit: {uniform: [1, 2]}
    span_bytes: {uniform: [64, 160]}
    duration_ms: {lognormal: [120, 0.8, 1500]}
    revisit_probability: 0.05
    retry_probability: 0.03
    async_probability: 0.01
    timeout_probability: 0.02
    proxy_probability: 1
    redelivery_probability: 0.005
    external_probability: 0.05
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 1000}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1, rate_per_s: 20000, ramp_s: 3, source: leaf, hot_share: 0.8}
faults:
  - {at_s: 12, every_s: 11, action: stall_disk, target: storage_node, duration_s: 1.5}
  - {at_s: 1, every_s: 2, action: upgrade, target: random_agent}
  - {at_s: 2, every_s: 15, action: retire, target: random_agent}
