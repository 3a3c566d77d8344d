# Functional check of fault handling for 2 cores: each action but kill, on coordinators and on agents. Run time 41 s.
# The drain is long enough for a trace to wait out the timeout for a silent host.
# Expected: zero violations.
seed: 11
warmup_s: 1
duration_s: 16
drain_s: 24
fleet: {hosts: 6, services: 3, buffer_bytes: 16000000, skew: 0.5, hot_hosts: 1}
background: {wrap_s: 60}
classes:
  - name: payment
    rate_per_s: 20
    hosts: {uniform: [1, 5]}
    depth: {uniform: [1, 3]}
    spans_per_visit: {uniform: [1, 4]}
    duration_ms: {lognormal: [50, 0.5, 300]}
    retry_probability: 0.05
    async_probability: 0.05
    proxy_probability: 0.05
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 30}
  - {name: error, classes: {payment: 1}, rate_per_s: 70, source: leaf, source_count: {uniform: [1, 2]}}
faults:
  - {at_s: 2, action: restart, target: coordinator_leader, duration_s: 2}
  - {at_s: 7, action: partition, target: coordinator_leader, shard: 1, duration_s: 3}
  - {at_s: 12, action: restart, target: coordinator_follower, duration_s: 1, disk: empty}
  - {at_s: 13, action: restart, target: hot_agent, duration_s: 1}
  - {at_s: 14, action: pause, target: random_agent, duration_s: 1}
