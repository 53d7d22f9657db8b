# Each `runbook` is a heading of docs/operating.md. There are 30 ticks in a second.
groups:
  - name: quayside
    rules:
      # 1 if a part answers, its loop turns, and it has been let into the cluster. A hung part still answers, from
      # another thread, and so does one that the others refuse.
      - record: quayside:working
        expr: clamp_max(quayside_ready + quayside_draining * quayside_healthy, 1) or up{job="quayside"} * 0

      - alert: QuaysideMajorityLost
        expr: avg by (team) (quayside:working{role=~"control|shard|archive"}) <= 0.5
        for: 5s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.team }} has lost its majority"
          runbook: docs/operating.md#a-majority-is-lost

      - alert: QuaysideNoLeader
        expr: sum by (team) (quayside_leads{role=~"control|shard"}) == 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.team }} has no leader"
          runbook: docs/operating.md#a-majority-is-lost

      - alert: QuaysideFinalityStopped
        expr: (sum(rate(quayside_finality_lag_seconds_count{role="director"}[15s])) or vector(0)) == 0
        for: 5s
        labels: { severity: page }
        annotations:
          summary: "No tick is becoming final"
          runbook: docs/operating.md#finality-has-stopped

      - alert: QuaysideResultsDiffer
        expr: quayside_alarm == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.part }} found two results that must be equal not to be"
          runbook: docs/operating.md#results-differ

      - alert: QuaysideTicksLate
        expr: min by (role) (rate(quayside_late_ticks_total{role=~"director|gate"}[15s]) and rate(quayside_finality_lag_seconds_count[15s]) > 0) > 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Ticks keep missing their 400 ms at every {{ $labels.role }}"
          runbook: docs/operating.md#ticks-are-late

      - alert: QuaysideNoGate
        expr: (sum(quayside_ready{role="gate"} * (1 - quayside_cut_off)) or vector(0)) == 0
        for: 5s
        labels: { severity: page }
        annotations:
          summary: "No gate is serving players"
          runbook: docs/operating.md#a-part-is-down

      # An empty venue's ticks are final with no sim node, and nobody can join it.
      - alert: QuaysideNoSimNode
        expr: sum(quayside:working{role="sim"}) == 0
        for: 5s
        labels: { severity: page }
        annotations:
          summary: "No sim node is running"
          runbook: docs/operating.md#a-part-is-down

      - alert: QuaysideWrongClock
        expr: |
          quantile(0.5, quayside_ticket_time_seconds - timestamp(quayside_ticket_time_seconds)) > 60
          or quantile(0.5, quayside_ticket_time_seconds - timestamp(quayside_ticket_time_seconds)) < -3
        for: 5s
        labels: { severity: page }
        annotations:
          summary: "Tickets are judged by wall clocks that are over a minute ahead of Prometheus's, or over 3 s behind it"
          runbook: docs/operating.md#a-clock-is-wrong

      - alert: QuaysideCheckpointsStale
        expr: max(quayside_tick{role="director"}) - max(quayside_kept_tick) > 10 * 30
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The last checkpoint is over 10 s old, so a recovery would be slow"
          runbook: docs/operating.md#the-archive-is-behind

      - alert: QuaysidePartDown
        expr: quayside:working == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.part }} on machine {{ $labels.machine }} is down, hung or refused"
          runbook: docs/operating.md#a-part-is-down

      - alert: QuaysideGateCutOff
        expr: quayside_cut_off == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.part }} is out of touch with the log, the directors or the sim nodes"
          runbook: docs/operating.md#a-part-is-down

      - alert: QuaysideArchiveBehind
        expr: max(quayside_tick{role="director"}) - max(quayside_archived_tick) > 60 * 30
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "History is over a minute behind, and the log grows on the replicas' disks"
          runbook: docs/operating.md#the-archive-is-behind

      - alert: QuaysideHistoryHasHole
        expr: max(quayside_store_hole) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The object store has lost a file of history, and a replay would stop there"
          runbook: docs/worlds.md#the-store-has-one-live-cluster

      - alert: QuaysideOverloaded
        expr: max(quayside_overloaded) == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "The venue is overloaded, and refuses joins"
          runbook: docs/operating.md#overload

      - alert: QuaysideDiskRefuses
        expr: quayside_disk_refuses == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.part }} is full or failing"
          runbook: docs/operating.md#a-disk-is-full

      - alert: QuaysideGateStrained
        expr: quayside_strained == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.part }} cannot keep up, and refuses joins"
          runbook: docs/operating.md#overload

      - alert: QuaysideInputsLate
        expr: sum by (part) (rate(quayside_inputs_total{answer="late"}[1m])) / sum by (part) (rate(quayside_inputs_total[1m])) > 0.05
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Over 5% of the inputs at {{ $labels.part }} miss their window"
          runbook: docs/operating.md#overload
