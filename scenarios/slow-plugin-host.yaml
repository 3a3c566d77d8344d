# A busy host with an SDK plug-in runs at a tenth of its speed, so its export lags by seconds and then drops spans. Run time 50 s.
# Expected: no violation. Every trace that lacks a span of that host lists it.
seed: 41
warmup_s: 2
duration_s: 30
drain_s: 20
ingest: {plugin: 1}
fleet: {hosts: 8, services: 4, buffer_bytes: 256000000, hot_hosts: 1}
background: {wrap_s: 400, hot_wrap_s: 6}
classes:
  - {name: payment, rate_per_s: 500, hosts: 3, depth: 2, fan_out: 2, spans_per_visit: 2, span_bytes: {uniform: [64, 240]},
     duration_ms: 100, proxy_probability: 1, redelivery_probability: 0.3}
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 400}
faults:
  - {at_s: 3, action: slow, target: hot_agent, duration_s: 24}
