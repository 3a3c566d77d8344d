rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'retrace_coordinator_triggers_total{name="storm",outcome="accepted"}', values: 0+100x15}
      - {series: 'retrace_coordinator_triggers_total{name="storm",outcome="overloaded"}', values: 0+50x15}
      - {series: 'retrace_coordinator_triggers_total{name="slow",outcome="accepted"}', values: 0+100x15}
      - {series: 'retrace_coordinator_triggers_total{name="slow",outcome="overloaded"}', values: 0x15}
      - {series: 'retrace_agent_history_seconds{instance="busy"}', values: 4x15}
      - {series: 'retrace_agent_ring_wrapped{instance="busy"}', values: 1x15}
      - {series: 'retrace_agent_history_seconds{instance="idle"}', values: 0x15}
      - {series: 'retrace_agent_ring_wrapped{instance="idle"}', values: 0x15}
    alert_rule_test:
      - eval_time: 15m
        alertname: RetraceTriggersRefused
        exp_alerts:
          - exp_labels: {name: storm, severity: warning}
            exp_annotations: {summary: Admission refuses storm triggers.}
      - eval_time: 15m
        alertname: RetraceHistoryShort
        exp_alerts:
          - exp_labels: {instance: busy, severity: warning}
            exp_annotations: {summary: busy holds under 10 s of spans. Raise --buffer-size.}
