# One fault at a time, with a quiet period after each, so that many traces around a fault are complete. Only a complete
# trace can be silently partial, and random-faults.yaml has almost none.
# One machine, 4 cores, 4 GiB. Run time 255 s.
# Expected: zero violations with every seed.
seed: 1
warmup_s: 5
duration_s: 200
drain_s: 50
client_spans: true
ingest: {library: 0.5, plugin: 0.3, otlp: 0.2}
fleet: {hosts: 12, services: 4, buffer_bytes: 32000000, skew: 0.8, hot_hosts: 2}
background: {wrap_s: 60, hot_wrap_s: 20}
classes:
  - name: payment
    rate_per_s: 200
    hosts: {lognormal: [4, 0.9, 12]}
    depth: {lognormal: [3, 0.5, 12]}
    spans_per_visit: {uniform: [1, 2]}
    duration_ms: {lognormal: [120, 0.8, 1500]}
    retry_probability: 0.03
    async_probability: 0.03
    timeout_probability: 0.02
    proxy_probability: 0.3
    redelivery_probability: 0.02
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 100, source: any, source_count: {uniform: [1, 3]}, delay_ms: {lognormal: [50, 2, 5000]}}
  - {name: dependency_error, classes: {payment: 1}, rate_per_s: 300, source: leaf, hot_share: 0.8}
faults:
  - {at_s: 15, action: restart, target: coordinator_leader, duration_s: 3}
  - {at_s: 30, action: pause, target: hot_agent, duration_s: 4}
  - {at_s: 50, action: partition, target: hot_agent, duration_s: 7}
  - {at_s: 70, action: upgrade, target: hot_agent}
  - {at_s: 80, action: partition, target: coordinator_leader, shard: 1, duration_s: 6}
  - {at_s: 100, action: restart, target: random_agent, duration_s: 2}
  - {at_s: 130, action: restart, target: random_agent, duration_s: 2, disk: empty}
  - {at_s: 170, action: retire, target: random_agent}
  - {at_s: 190, action: crash, target: random_agent}
