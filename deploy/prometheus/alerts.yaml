groups:
  - name: retrace
    rules:
      - alert: RetraceTriggersUnavailable
        expr: sum(rate(retrace_agent_triggers_total{outcome="unavailable"}[2m])) / sum(rate(retrace_agent_triggers_total[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Triggers get no answer. Run `retrace status` and look for a shard without a leader."}
      - alert: RetraceCoordinatorDown
        expr: up == 0 and on (job, instance) present_over_time(retrace_coordinator_links[7d])
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Coordinator {{ $labels.instance }} does not answer, so its shards have one replica fewer. Run `retrace status`."}
      - alert: RetraceStoredDataLost
        expr: max by (shard) (retrace_store_lost_bytes) > 0 or min by (shard) (min_over_time(retrace_store_missing_bytes[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "No replica of shard {{ $labels.shard }} has a valid copy of some segments."}
      - alert: RetraceTracesUnreadable
        expr: max by (shard) (retrace_store_unreadable_bytes) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Traces of shard {{ $labels.shard }} have too few intact fragments. Start all coordinators, and run `retrace status`."}
      - alert: RetraceStorageFull
        expr: retrace_store_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} refuses triggers. Add disk space, raise --max-shard-size if it is set, or shorten --retention."}
      - alert: RetraceWritesFailing
        expr: rate(retrace_raft_write_failures_total[2m]) > 0 or rate(retrace_store_write_failures_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write its Raft log or segments."}
      - alert: RetraceTriggersRefused
        expr: |
          sum by (name) (rate(retrace_coordinator_triggers_total{outcome="overloaded"}[5m]))
            / sum by (name) (rate(retrace_coordinator_triggers_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Admission refuses {{ $labels.name }} triggers."}
      - alert: RetraceRuleTriggersDropped
        expr: sum by (rule, result) (increase(retrace_agent_rule_triggers_total{result=~"rate_limited|expired|queue_full"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Rule {{ $labels.rule }} drops triggers ({{ $labels.result }}). Run `retrace status`."}
      - alert: RetraceRuleTriggersLimited
        expr: sum by (rule, result) (increase(retrace_agent_rule_triggers_total{result=~"muted|limited"}[10m])) > 0
        labels: {severity: info}
        annotations: {summary: "The setting trigger_limits drops triggers of rule {{ $labels.rule }} ({{ $labels.result }})."}
      - alert: RetraceConfirmedLoss
        expr: |
          sum(rate(retrace_coordinator_confirmed_loss_total[5m]))
            / sum(rate(retrace_coordinator_finished_traces_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of traces have lost spans. Run `retrace list --gap confirmed`."}
      - alert: RetraceGapsSuspected
        expr: |
          sum(rate(retrace_coordinator_finished_traces_total{gap="suspected"}[5m]))
            / sum(rate(retrace_coordinator_finished_traces_total[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of traces refer to a span that is absent. Run `retrace unresolved` and `retrace list --gap suspected`."}
      - alert: RetraceCertificateExpiring
        expr: retrace_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The cluster certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: RetraceAPICertificateExpiring
        expr: retrace_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The --api-tls-cert of {{ $labels.instance }} expires within 14 days."}
      - alert: RetraceExportsRefused
        expr: sum(retrace_export_refused_traces) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The export destination refused {{ $value }} traces. Run `retrace export refused`, then `retrace export resend all`."}
      - alert: RetraceExportDiscarded
        expr: increase(retrace_export_discarded_spans_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The export destination discards spans of {{ $labels.instance }}. Run `retrace status` for its reason."}
      - alert: RetraceExportStalled
        expr: retrace_export_stalled_seconds > 300
        labels: {severity: warning}
        annotations: {summary: "The export of {{ $labels.instance }} has failed for 5 minutes, so stored traces do not expire. Run `retrace status`."}
      - alert: RetraceMemoryShort
        expr: retrace_coordinator_memory_collection_bytes / retrace_coordinator_memory_limit_bytes > 0.3
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon refuse triggers for lack of memory. Raise --memory-limit."}
      - alert: RetraceNetworkSlow
        expr: retrace_coordinator_network_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The network of {{ $labels.instance }} is slow."}
      - alert: RetraceCoordinatorSlow
        expr: retrace_coordinator_work_share_ratio < 1 unless retrace_coordinator_network_slow == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is slower than its peers, and has given work to them."}
      - alert: RetraceBacklogLong
        expr: max(retrace_coordinator_drain_seconds) > 120
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Deferred traces need {{ $value | humanizeDuration }} to drain. Until then only their hosts have them."}
      - alert: RetraceAnswersSlow
        expr: sum(rate(retrace_coordinator_slow_answers_total[2m])) > 0.1 * sum(rate(retrace_coordinator_triggers_total{outcome="accepted"}[2m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over a tenth of the answers to triggers take 1.5 s or more. See retrace_coordinator_stage_seconds."}
      - alert: RetraceTracesUnverified
        expr: >-
          sum(rate(retrace_coordinator_finished_traces_total{status="incomplete",gap="none"}[2m]))
          > 0.5 * sum(rate(retrace_coordinator_finished_traces_total{gap="none"}[2m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Most traces with no gap end unverified. Their field missing names the host and the reason."}
      - alert: RetraceReplicaBehind
        expr: retrace_store_missing_bytes > 100e6
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has lacked segments of shard {{ $labels.shard }} for 30 minutes."}
      - alert: RetraceFragmentsDegraded
        expr: max by (shard) (retrace_store_degraded_bytes) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} has had absent, damaged or unverified fragments for 30 minutes. Run `retrace status`."}
      - alert: RetraceSegmentsCorrupt
        expr: increase(retrace_store_corrupt_bytes_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returned corrupt data."}
      - alert: RetraceAgentsDisconnected
        expr: retrace_coordinator_connected_hosts / retrace_coordinator_hosts < 0.98
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 2% of the registered hosts are not connected to {{ $labels.instance }}. Run `retrace admin decommission` for a host that is gone."}
      - alert: RetraceHistoryShort
        expr: retrace_agent_history_seconds < 10 and retrace_agent_ring_wrapped == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds under 10 s of spans. Raise --buffer-size."}
      - alert: RetracePinPressureHigh
        expr: retrace_agent_pin_pressure_ratio > 0.4
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Pins on {{ $labels.instance }} cause refusals: coordinators do not store them fast enough."}
