# One host with 1 GB and 50 MB/s, all of it triggered. One machine. Run time 35 s. docs/redaction.md adds rules and redaction.
# Expected, also with them: no refusal, complete ratio >= 99.9%, pin p99 <= 250 ms, at most twice the agent's CPU.
seed: 14
warmup_s: 2
duration_s: 25
drain_s: 8
payload: attributes
fleet: {hosts: 1, buffer_bytes: 1000000000}
background: {wrap_s: 0}
classes:
  - {name: payment, hosts: 1, spans_per_visit: 12, span_bytes: 426}
triggers:
  - {name: slow, classes: {payment: 1}, rate_per_s: 9800}
