rules:
  - name: error
    error: true
    max_per_second: 50
  - name: slow
    span_kind: server
    duration_above: 2s
    related: {last_requests: 5}
  - name: p99
    span_kind: server
    latency_percentile: 99
  - name: server_error
    attribute: {key: http.response.status_code, min: 500, max: 599}
  - name: declined
    service: checkout
    attribute: {key: payment.result, equals: declined}
  - name: lock_timeout
    attribute: {key: error.type, matches: "(?i)lock.*timeout"}
  - name: rare_client
    rare_attribute: {key: user_agent.original, max_share: 0.001}
  - name: retries
    repeated_calls: 3
  - name: baseline
    trace_id_ratio: 0.0001
  - name: requested
    trigger_attribute: true
    related: {links: 10}
