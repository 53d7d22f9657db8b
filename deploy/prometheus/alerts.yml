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
          summary: "Most archives have synced no checkpoint for 10 s, so the log is growing"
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

      - alert: QuaysideHistoryHasForked
        expr: max(quayside_store_fork) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Another cluster has gone on in the object store, or this one's branch is not the live one"
          runbook: docs/worlds.md#the-store-has-one-live-cluster

      - alert: QuaysideBroadcastFails
        expr: quayside_broadcast_trouble == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The broadcast gets nothing from {{ $labels.part }}"
          runbook: docs/operating.md#the-broadcast-gets-nothing

      - alert: QuaysideHistoryCopyBehind
        expr: quayside_copy_lacks > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The copy of the history at {{ $labels.part }} lacks files that the other archives have"
          runbook: docs/archive.md#a-copy-on-each-machine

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

      - alert: QuaysideNobodyCanConnect
        expr: max by (instance) (quayside_probe_success{visit!="player"}) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The probe at {{ $labels.instance }} is served by no gate"
          runbook: docs/operating.md#players-cannot-get-in

      - alert: QuaysideNobodyCanPlay
        expr: quayside_probe_success{visit="player"} == 0
        for: 45s
        labels: { severity: page }
        annotations:
          summary: "The probe at {{ $labels.instance }} cannot join, act and see that become final"
          runbook: docs/operating.md#players-cannot-get-in

      - alert: QuaysideGateUnreachable
        expr: quayside_probe_success{visit!="player"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The probe at {{ $labels.instance }} is not served by {{ $labels.visit }}"
          runbook: docs/operating.md#players-cannot-get-in

      - alert: QuaysideUdpBlocked
        expr: quayside_probe_web_socket{visit!="player"} == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.visit }} can be reached only over TCP"
          runbook: docs/operating.md#players-cannot-get-in

      - alert: QuaysideNoProbe
        expr: (max(up{job="quayside-probe"}) or vector(0)) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "No probe runs, so nothing would tell if players could not get in"
          runbook: docs/operating.md#players-cannot-get-in

      - alert: QuaysideSlowDisk
        expr: |
          sum by (part, machine) (rate(quayside_sync_seconds_bucket{role=~"control|shard", le="0.02"}[30s]))
          / sum by (part, machine) (rate(quayside_sync_seconds_count{role=~"control|shard"}[30s])) < 0.9
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Over a tenth of the syncs of {{ $labels.part }} on machine {{ $labels.machine }} take over 20 ms"
          runbook: docs/operating.md#a-disk-link-or-machine-is-slow

      - alert: QuaysideSlowLink
        expr: |
          sum by (machine, peer) (rate(quayside_round_trip_seconds_bucket{le="0.02"}[30s]))
          / sum by (machine, peer) (rate(quayside_round_trip_seconds_count[30s])) < 0.9
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "Over a tenth of the round trips from machine {{ $labels.machine }} to {{ $labels.peer }} take over 20 ms"
          runbook: docs/operating.md#a-disk-link-or-machine-is-slow

      - alert: QuaysideTimeStolen
        expr: max by (machine) (quayside_stolen_ratio) > 0.1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The host of machine {{ $labels.machine }} steals over a tenth of its time"
          runbook: docs/operating.md#a-disk-link-or-machine-is-slow

      - alert: QuaysideShortOfCores
        expr: max by (machine) (quayside_kept_waiting_ratio) > 0.25
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A part on machine {{ $labels.machine }} waits for a core over a quarter of the time"
          runbook: docs/operating.md#a-disk-link-or-machine-is-slow

      - alert: QuaysideManyElections
        expr: sum by (team) (increase(quayside_elections_total[5m])) > 10
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.team }} has changed its leader over ten times in five minutes"
          runbook: docs/operating.md#a-disk-link-or-machine-is-slow

      - alert: QuaysideRulesHalted
        expr: max(quayside_rules_halted) == 1
        labels: { severity: page }
        annotations:
          summary: "The show's own rules are halted, so its games have stopped"
          runbook: docs/rules.md#limits

      - alert: QuaysideCannotRunRules
        expr: quayside_cannot_run_rules == 1
        labels: { severity: page }
        annotations:
          summary: "The machine of {{ $labels.part }} cannot run the show's own rules, so that part reports no result"
          runbook: docs/rules.md#a-machine-that-cannot-run-a-module

      - alert: QuaysideCertificateExpiring
        expr: min(quayside_certificate_expiry_seconds) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A gate's certificate expires within two weeks"
          runbook: docs/certificates.md#your-own-certificate

      - alert: QuaysideCertificateAboutToExpire
        expr: min(quayside_certificate_expiry_seconds) - time() < 86400
        labels: { severity: page }
        annotations:
          summary: "A gate's certificate expires within a day, or has expired"
          runbook: docs/certificates.md#your-own-certificate

      - alert: QuaysideDiskFilling
        expr: |
          min by (machine, holds) (quayside_disk_free_bytes / quayside_disk_size_bytes) < 0.1
          or min by (machine, holds) (predict_linear(quayside_disk_free_bytes[1h], 6 * 3600)) < 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The disk with the {{ $labels.holds }} on machine {{ $labels.machine }} is nine tenths full, or will be full in six hours"
          runbook: docs/operating.md#a-disk-is-filling

      - alert: QuaysideDiskAboutToFill
        expr: min by (machine, holds) (predict_linear(quayside_disk_free_bytes[10m], 1800)) < 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The disk with the {{ $labels.holds }} on machine {{ $labels.machine }} will be full in half an hour"
          runbook: docs/operating.md#a-disk-is-filling
