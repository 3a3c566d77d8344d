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
  - interval: 1m
    input_series:
      - {series: 'retrace_coordinator_finished_traces_total{status="incomplete",gap="none"}', values: 0+100x40}
      - {series: 'retrace_coordinator_finished_traces_total{status="incomplete",gap="suspected"}', values: 0x20 0+10x20}
      - {series: 'retrace_coordinator_confirmed_loss_total', values: 0x20 0+5x20}
      - {series: 'retrace_certificate_expiry_timestamp_seconds{instance="old"}', values: 86400x40}
      - {series: 'retrace_certificate_expiry_timestamp_seconds{instance="new"}', values: 86400000x40}
      - {series: retrace_export_refused_traces, values: 2x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: RetraceConfirmedLoss, exp_alerts: []}
      - {eval_time: 20m, alertname: RetraceGapsSuspected, exp_alerts: []}
      - eval_time: 40m
        alertname: RetraceGapsSuspected
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over 5% of traces refer to a span that is absent. Run `retrace unresolved` and `retrace list --gap suspected`."}
      - eval_time: 40m
        alertname: RetraceConfirmedLoss
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over 1% of traces have lost spans. Run `retrace list --gap confirmed`."}
      - eval_time: 40m
        alertname: RetraceCertificateExpiring
        exp_alerts:
          - exp_labels: {instance: old, severity: warning}
            exp_annotations: {summary: The cluster certificate of old expires within 30 days.}
      - eval_time: 40m
        alertname: RetraceExportsRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The export destination refused 2 traces. Run `retrace export refused`, then `retrace export resend all`."}
  - interval: 1m
    input_series:
      - {series: 'retrace_agent_rule_triggers_total{rule="error",result="accepted"}', values: 0+100x10}
      - {series: 'retrace_agent_rule_triggers_total{rule="error",result="rate_limited"}', values: 0x4 1x5}
      - {series: 'retrace_agent_rule_triggers_total{rule="noisy",result="muted"}', values: 0+100x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: RetraceRuleTriggersDropped, exp_alerts: []}
      - eval_time: 10m
        alertname: RetraceRuleTriggersDropped
        exp_alerts:
          - exp_labels: {rule: error, result: rate_limited, severity: warning}
            exp_annotations: {summary: "Rule error drops triggers (rate_limited). Run `retrace status`."}
      - eval_time: 10m
        alertname: RetraceRuleTriggersLimited
        exp_alerts:
          - exp_labels: {rule: noisy, result: muted, severity: info}
            exp_annotations: {summary: "The setting trigger_limits drops triggers of rule noisy (muted)."}
  - interval: 1m
    input_series:
      - {series: 'retrace_export_stalled_seconds{instance="a"}', values: 0+60x10}
      - {series: 'retrace_export_stalled_seconds{instance="b"}', values: 0x10}
      - {series: 'retrace_export_discarded_spans_total{instance="a"}', values: 9x10}
      - {series: 'retrace_export_discarded_spans_total{instance="b"}', values: 0x5 3x5}
    alert_rule_test:
      - eval_time: 8m
        alertname: RetraceExportDiscarded
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: "The export destination discards spans of b. Run `retrace status` for its reason."}
      - eval_time: 8m
        alertname: RetraceExportStalled
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The export of a has failed for 5 minutes, so stored traces do not expire. Run `retrace status`."}
  - interval: 1m
    input_series:
      - {series: 'retrace_store_degraded_bytes{instance="leader",shard="0"}', values: 100x40}
      - {series: 'retrace_store_degraded_bytes{instance="follower",shard="0"}', values: 0x40}
      - {series: 'retrace_store_degraded_bytes{instance="leader",shard="1"}', values: 0x20 100x20}
      - {series: 'retrace_store_unreadable_bytes{instance="leader",shard="0"}', values: 100x40}
      - {series: 'retrace_store_unreadable_bytes{instance="leader",shard="1"}', values: 0x40}
    alert_rule_test:
      - eval_time: 6m
        alertname: RetraceTracesUnreadable
        exp_alerts:
          - exp_labels: {shard: "0", severity: critical}
            exp_annotations: {summary: "Traces of shard 0 have too few intact fragments. Start all coordinators, and run `retrace status`."}
      - eval_time: 40m
        alertname: RetraceFragmentsDegraded
        exp_alerts:
          - exp_labels: {shard: "0", severity: warning}
            exp_annotations: {summary: "Shard 0 has had absent, damaged or unverified fragments for 30 minutes. Run `retrace status`."}
  - interval: 1m
    input_series:
      - {series: 'retrace_store_missing_bytes{instance="new",shard="0"}', values: 1000000000x40}
    alert_rule_test:
      - {eval_time: 5m, alertname: RetraceReplicaBehind, exp_alerts: []}
      - eval_time: 35m
        alertname: RetraceReplicaBehind
        exp_alerts:
          - exp_labels: {instance: new, shard: "0", severity: warning}
            exp_annotations: {summary: new has lacked segments of shard 0 for 30 minutes.}
  - interval: 1m
    input_series:
      - {series: 'up{instance="dead",job="retrace"}', values: 1x4 0x15}
      - {series: 'retrace_coordinator_links{instance="dead",job="retrace"}', values: 2x4 stale}
      - {series: 'up{instance="running",job="retrace"}', values: 1x20}
      - {series: 'retrace_coordinator_links{instance="running",job="retrace"}', values: 2x4 1x15}
      - {series: 'up{instance="agent",job="retrace"}', values: 1x4 0x15}
    alert_rule_test:
      - eval_time: 20m
        alertname: RetraceCoordinatorDown
        exp_alerts:
          - exp_labels: {instance: dead, job: retrace, severity: critical}
            exp_annotations: {summary: "Coordinator dead does not answer, so its shards have one replica fewer. Run `retrace status`."}
  - interval: 1m
    input_series:
      - {series: 'retrace_coordinator_triggers_total{name="storm",outcome="accepted"}', values: 0+100x20}
      - {series: 'retrace_coordinator_slow_answers_total', values: 0+20x20}
      - {series: 'retrace_coordinator_finished_traces_total{status="incomplete",gap="none"}', values: 0+60x20}
      - {series: 'retrace_coordinator_finished_traces_total{status="complete",gap="none"}', values: 0+40x20}
      - {series: 'retrace_coordinator_drain_seconds{shard="0"}', values: 180x20}
      - {series: 'retrace_coordinator_work_share_ratio{instance="processors"}', values: 0.5x20}
      - {series: 'retrace_coordinator_work_share_ratio{instance="network"}', values: 0x20}
      - {series: 'retrace_coordinator_network_slow{instance="network"}', values: 1x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: RetraceCoordinatorSlow
        exp_alerts:
          - exp_labels: {instance: processors, severity: warning}
            exp_annotations: {summary: "processors is slower than its peers, and has given work to them."}
      - eval_time: 20m
        alertname: RetraceBacklogLong
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Deferred traces need 3m 0s to drain. Until then only their hosts have them.}
      - eval_time: 20m
        alertname: RetraceAnswersSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Over a tenth of the answers to triggers take 1.5 s or more. See retrace_coordinator_stage_seconds.}
      - eval_time: 20m
        alertname: RetraceTracesUnverified
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Most traces with no gap end unverified. Their field missing names the host and the reason.}
