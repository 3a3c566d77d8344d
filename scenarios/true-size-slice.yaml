# 20 hosts at production size: 1 GB buffers, and 10,000 visits/s and 50 MB/s each, all from 100 KB requests behind proxies.
# In the storm the hot host submits 1,160 triggers/s, as each of 40 hot hosts does when a fleet has 60,000/s.
# One machine with 32 cores and 32 GB, or one agent on each of 20 machines. Run time 140 s.
# Expected, per trigger name: complete ratio >= 99.9%; p99 from trigger to last host pinned < 500 ms.
seed: 15
warmup_s: 30
duration_s: 85
drain_s: 25
payload: attributes
client_spans: true
ingest: {library: 0.3, plugin: 0.5, otlp: 0.2}
fleet: {hosts: 20, services: 10, buffer_bytes: 1000000000, hot_hosts: 1}
background: {wrap_s: 0}
classes:
  - name: payment
    rate_per_s: 10000
    hosts: {uniform: [10, 20]}
    depth: {lognormal: [4, 0.45, 12]}
    fan_out: {lognormal: [2, 0.8, 50]}
    spans_per_visit: 9
    span_bytes: 500
    duration_ms: {lognormal: [200, 0.8, 2000]}
    revisit_probability: 0.3
    retry_probability: 0.03
    async_probability: 0.01
    timeout_probability: 0.005
    proxy_probability: 1
    redelivery_probability: 0.005
    external_probability: 0.05
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 20}
  - {name: dependency_error, classes: {payment: 1}, start_s: 15, end_s: 78, rate_per_s: 1450, ramp_s: 3,
     source: leaf, hot_share: 0.8}
