# Functional check of a mixed fleet for 2 cores: every ingest mode and call type, upgrades and a retirement. Run time 33 s.
# Expected: every triggered request is complete.
seed: 16
warmup_s: 1
duration_s: 8
drain_s: 24
client_spans: true
ingest: {library: 0.34, plugin: 0.33, otlp: 0.33}
fleet: {hosts: 6, services: 3, buffer_bytes: 16000000, skew: 0.5, hot_hosts: 1}
background: {wrap_s: 120}
classes:
  - name: payment
    rate_per_s: 20
    hosts: {uniform: [1, 5]}
    depth: {uniform: [1, 3]}
    spans_per_visit: {uniform: [1, 4]}
    duration_ms: {lognormal: [50, 0.5, 300]}
    revisit_probability: 0.05
    retry_probability: 0.05
    async_probability: 0.05
    timeout_probability: 0.05
    proxy_probability: 0.7
    redelivery_probability: 0.1
    unrecorded_probability: 0.1
    external_probability: 0.1
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 20}
  - {name: error, classes: {payment: 1}, rate_per_s: 40, source: leaf}
faults:
  - {at_s: 1, every_s: 1, action: upgrade, target: random_agent}
  - {at_s: 2, action: upgrade, target: hot_agent}
  - {at_s: 3.7, action: retire, target: random_agent}
