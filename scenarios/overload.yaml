# Overload on fixed traffic: 100,000 requests/s run in every variant, and untriggered_share sets how many of them trigger. There is no ramp.
# One machine, 32 cores. Run time 265 s; below ten times capacity a shorter drain_s is enough.
# Short of coordinator CPU: --coordinator-cpus 0 --node-cpus 1-31. Short of agent CPU: --node-cpus 0-3 --coordinator-cpus 4-15.
# Capacity is the highest stored_per_s. For a trigger rate R, add --set triggers.1.untriggered_share=S with S = 1 - R / 100,000.
# Expected at 1.5, 3 and 10 times capacity: every accepted trace is whole; stored_per_s is >= 95% of capacity; slow is sustained.
seed: 21
warmup_s: 5
duration_s: 25
drain_s: 235
client_spans: true
ingest: {library: 0.5, queue_plugin: 0.5}
fleet: {hosts: 64, services: 16, buffer_bytes: 128000000, skew: 0.4, hot_hosts: 4}
background: {wrap_s: 40}
classes:
  - name: payment
    hosts: {lognormal: [4, 0.9, 64]}
    depth: {lognormal: [3, 0.5, 12]}
    fan_out: {lognormal: [2, 0.8, 50]}
    spans_per_visit: {uniform: [1, 2]}
    span_bytes: {uniform: [64, 160]}
    duration_ms: {lognormal: [120, 0.8, 1500]}
    retry_probability: 0.03
    async_probability: 0.01
    proxy_probability: 1
    external_probability: 0.05
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 100}
  - {name: dependency_error, classes: {payment: 1}, start_s: 5, rate_per_s: 100000, source: leaf, hot_share: 0.5}
