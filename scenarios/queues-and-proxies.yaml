# Breadcrumbs that cannot close the call graph: half the calls pass through a load balancer or a queue, consumers start
# up to 3 s later, and triggers fire while the request runs. Most traces need a broadcast.
# One machine, 32 cores. Run time 70 s.
# Expected, per trigger name: complete ratio >= 99.9%.
seed: 15
warmup_s: 10
duration_s: 30
drain_s: 30
payload: attributes
fleet: {hosts: 128, services: 32, buffer_bytes: 32000000, skew: 0.4, hot_hosts: 4}
background: {wrap_s: 20}
classes:
  - name: order
    rate_per_s: 3000
    hosts: {lognormal: [6, 0.7, 60]}
    depth: {uniform: [2, 5]}
    fan_out: {lognormal: [2, 0.8, 20]}
    spans_per_visit: {uniform: [1, 4]}
    span_bytes: {uniform: [150, 700]}
    duration_ms: {lognormal: [80, 0.8, 1500]}
    retry_probability: 0.05
    async_probability: 0.25
    timeout_probability: 0.03
    proxy_probability: 0.5
    queue_ms: {lognormal: [100, 1.2, 3000]}
    overrun_ms: {uniform: [10, 500]}
triggers:
  - {name: slow, classes: {order: 1}, rate_per_s: 2000}
  - {name: consumer_error, classes: {order: 1}, rate_per_s: 3000, source: leaf, hot_share: 0.3}
