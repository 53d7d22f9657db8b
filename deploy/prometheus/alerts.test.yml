# Each alert stays quiet while all is well, and fires when it is not.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: one replica of three down is a ticket, and a second that hangs is a page
    interval: 5s
    input_series:
      - { series: 'up{job="quayside", role="shard", team="shard0", part="shard0-0"}', values: 0x60 }
      - { series: 'up{job="quayside", role="shard", team="shard0", part="shard0-1"}', values: 1x60 }
      - { series: 'up{job="quayside", role="shard", team="shard0", part="shard0-2"}', values: 1x60 }
      - { series: 'quayside_healthy{job="quayside", role="shard", team="shard0", part="shard0-1"}', values: 1x24 0x36 }
      - { series: 'quayside_ready{job="quayside", role="shard", team="shard0", part="shard0-1"}', values: 1x24 0x36 }
      - { series: 'quayside_draining{job="quayside", role="shard", team="shard0", part="shard0-1"}', values: 0x60 }
      - { series: 'quayside_healthy{job="quayside", role="shard", team="shard0", part="shard0-2"}', values: 1x60 }
      - { series: 'quayside_ready{job="quayside", role="shard", team="shard0", part="shard0-2"}', values: 1x60 }
      - { series: 'quayside_draining{job="quayside", role="shard", team="shard0", part="shard0-2"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysidePartDown", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysidePartDown", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideMajorityLost", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideMajorityLost", alertstate="firing"}) or vector(0)
        eval_time: 2m15s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: an election is no page, and a group that stays without a leader is
    interval: 5s
    input_series:
      - { series: 'quayside_leads{job="quayside", role="shard", team="shard0", part="shard0-0"}', values: 1x5 0 1x5 0x20 }
      - { series: 'quayside_leads{job="quayside", role="shard", team="shard0", part="shard0-1"}', values: 0x33 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNoLeader", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNoLeader", alertstate="firing"}) or vector(0)
        eval_time: 90s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: finality has stopped only when no director announces
    interval: 5s
    input_series:
      - { series: 'quayside_finality_lag_seconds_count{role="director", part="director-0"}', values: 0+150x12 1800x24 }
      - { series: 'quayside_finality_lag_seconds_count{role="director", part="director-1"}', values: 0x36 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideFinalityStopped", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideFinalityStopped", alertstate="firing"}) or vector(0)
        eval_time: 90s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: finality has stopped when every director is gone
    interval: 5s
    input_series:
      - { series: 'quayside_finality_lag_seconds_count{role="director", part="director-0"}', values: 0+150x12 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideFinalityStopped", alertstate="firing"}) or vector(0)
        eval_time: 90s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one slow director is no page, and late ticks at all that announce are
    interval: 5s
    input_series:
      - { series: 'quayside_finality_lag_seconds_count{role="director", part="director-0"}', values: 0+150x36 }
      - { series: 'quayside_finality_lag_seconds_count{role="director", part="director-1"}', values: 0+150x36 }
      - { series: 'quayside_late_ticks_total{role="director", part="director-0"}', values: 0+9x36 }
      - { series: 'quayside_late_ticks_total{role="director", part="director-1"}', values: 0x12 9+9x23 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideTicksLate", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideTicksLate", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one slow gate is no page, and late ticks at every gate are
    interval: 5s
    input_series:
      - { series: 'quayside_finality_lag_seconds_count{role="gate", part="gate-0"}', values: 0+150x36 }
      - { series: 'quayside_finality_lag_seconds_count{role="gate", part="gate-1"}', values: 0+150x36 }
      - { series: 'quayside_late_ticks_total{role="gate", part="gate-0"}', values: 0+9x36 }
      - { series: 'quayside_late_ticks_total{role="gate", part="gate-1"}', values: 0x12 9+9x23 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideTicksLate", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideTicksLate", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: an alarm pages at once
    interval: 5s
    input_series:
      - { series: 'quayside_alarm{role="director", part="director-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideResultsDiffer", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideResultsDiffer", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: the last gate is a page
    interval: 5s
    input_series:
      - { series: 'up{job="quayside", role="gate"}', values: 1x5 0x9 }
      - { series: 'quayside_ready{job="quayside", role="gate"}', values: 1x5 stale }
      - { series: 'quayside_cut_off{job="quayside", role="gate"}', values: 0x5 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNoGate", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNoGate", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: checkpoints and history that stand still are noticed
    interval: 5s
    input_series:
      - { series: 'quayside_tick{role="director", part="director-0"}', values: 300+150x60 }
      - { series: 'quayside_kept_tick{role="director", part="director-0"}', values: 260+150x12 2060x48 }
      - { series: 'quayside_archived_tick{role="director", part="director-0"}', values: 180+150x12 1980x48 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideCheckpointsStale", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideArchiveBehind", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideCheckpointsStale", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideArchiveBehind", alertstate="firing"}) or vector(0)
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: overload that passes is no ticket, and overload that lasts is
    interval: 5s
    input_series:
      - { series: 'quayside_overloaded{role="director", part="director-0"}', values: 1x3 0x8 1x24 }
      - { series: 'quayside_strained{part="gate-0"}', values: 1x3 0x8 1x24 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideOverloaded", alertstate="firing"}) or vector(0)
        eval_time: 15s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideGateStrained", alertstate="firing"}) or vector(0)
        eval_time: 15s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideOverloaded", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideGateStrained", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a disk that goes on refusing writes
    interval: 5s
    input_series:
      - { series: 'quayside_disk_refuses{part="shard0-0"}', values: 0x8 1x24 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideDiskRefuses", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideDiskRefuses", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one archive's copy of the history falls behind
    interval: 5s
    input_series:
      - { series: 'quayside_copy_lacks{part="archive-0"}', values: 0x8 7x24 }
      - { series: 'quayside_copy_lacks{part="archive-1"}', values: 0x32 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideHistoryCopyBehind", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideHistoryCopyBehind", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one archive finds a hole in history
    interval: 5s
    input_series:
      - { series: 'quayside_store_hole{part="archive-0"}', values: 0x8 1x24 }
      - { series: 'quayside_store_hole{part="archive-1"}', values: 0x32 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideHistoryHasHole", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideHistoryHasHole", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one archive finds that history has forked
    interval: 5s
    input_series:
      - { series: 'quayside_store_fork{part="archive-0"}', values: 0x8 1x24 }
      - { series: 'quayside_store_fork{part="archive-1"}', values: 0x32 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideHistoryHasForked", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideHistoryHasForked", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one archive cannot add to the broadcast
    interval: 5s
    input_series:
      - { series: 'quayside_broadcast_trouble{part="archive-0"}', values: 0x8 1x24 }
      - { series: 'quayside_broadcast_trouble{part="archive-1"}', values: 0x32 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideBroadcastFails", alertstate="firing"}) or vector(0)
        eval_time: 30s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideBroadcastFails", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a few late inputs are normal
    interval: 5s
    input_series:
      - { series: 'quayside_inputs_total{part="gate-0", answer="accepted"}', values: 0+1000x72 }
      - { series: 'quayside_inputs_total{part="gate-0", answer="late"}', values: 0+10x24 440+200x47 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideInputsLate", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideInputsLate", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a gate that the cluster refuses, and another that is cut off, serve nobody
    interval: 5s
    input_series:
      - { series: 'quayside_healthy{job="quayside", role="gate", part="gate-0"}', values: 1x24 }
      - { series: 'quayside_ready{job="quayside", role="gate", part="gate-0"}', values: 0x24 }
      - { series: 'quayside_draining{job="quayside", role="gate", part="gate-0"}', values: 0x24 }
      - { series: 'quayside_cut_off{job="quayside", role="gate", part="gate-0"}', values: 0x24 }
      - { series: 'quayside_ready{job="quayside", role="gate", part="gate-1"}', values: 1x24 }
      - { series: 'quayside_cut_off{job="quayside", role="gate", part="gate-1"}', values: 0x5 1x18 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNoGate", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideGateCutOff", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNoGate", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideGateCutOff", alertstate="firing"}) or vector(0)
        eval_time: 90s
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysidePartDown", alertstate="firing"}) or vector(0)
        eval_time: 90s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: the last sim node is a page
    interval: 5s
    input_series:
      - { series: 'up{job="quayside", role="sim"}', values: 1x5 0x9 }
      - { series: 'quayside_healthy{job="quayside", role="sim"}', values: 1x5 stale }
      - { series: 'quayside_ready{job="quayside", role="sim"}', values: 1x5 stale }
      - { series: 'quayside_draining{job="quayside", role="sim"}', values: 0x5 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNoSimNode", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNoSimNode", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: wall clocks that are two days ahead are a page until they are put right
    interval: 5s
    input_series:
      - { series: 'quayside_ticket_time_seconds{part="gate-0"}', values: 172800+5x5 30+5x9 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideWrongClock", alertstate="firing"}) or vector(0)
        eval_time: 25s
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideWrongClock", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 0 }]

  - name: one gate out of reach is no page, and all are
    interval: 5s
    input_series:
      - { series: 'quayside_probe_success{instance="a", visit="gate-0"}', values: 0x40 }
      - { series: 'quayside_probe_success{instance="a", visit="gate-1"}', values: 1x20 0x20 }
      - { series: 'quayside_probe_success{instance="a", visit="player"}', values: 1x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNobodyCanConnect", alertstate="firing"}) or vector(0)
        eval_time: 100s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNobodyCanConnect", alertstate="firing"}) or vector(0)
        eval_time: 125s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: one failed visit is no page, and several in a row are
    interval: 5s
    input_series:
      - { series: 'quayside_probe_success{instance="a", visit="player"}', values: 1x4 0x3 1x11 0x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNobodyCanPlay", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNobodyCanPlay", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a gate that restarts is no ticket, and one that stays out of reach is
    interval: 5s
    input_series:
      - { series: 'quayside_probe_success{instance="a", visit="gate-0"}', values: 1x4 0x3 1x11 0x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideGateUnreachable", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideGateUnreachable", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a gate that keeps needing a WebSocket is a ticket
    interval: 5s
    input_series:
      - { series: 'quayside_probe_web_socket{visit="gate-0"}', values: 0x4 1x3 0x11 1x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideUdpBlocked", alertstate="firing"}) or vector(0)
        eval_time: 45s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideUdpBlocked", alertstate="firing"}) or vector(0)
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a probe that has gone is missed
    interval: 1m
    input_series:
      - { series: 'up{job="quayside-probe"}', values: 1x10 0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideNoProbe", alertstate="firing"}) or vector(0)
        eval_time: 10m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideNoProbe", alertstate="firing"}) or vector(0)
        eval_time: 18m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a few slow syncs are no ticket, and a fifth are
    interval: 5s
    input_series:
      - { series: 'quayside_sync_seconds_count{role="shard", part="shard0-0", machine="0"}', values: 0+100x60 }
      - { series: 'quayside_sync_seconds_bucket{role="shard", part="shard0-0", machine="0", le="0.02"}', values: 0+95x30 2930+80x29 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideSlowDisk", alertstate="firing"}) or vector(0)
        eval_time: 150s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideSlowDisk", alertstate="firing"}) or vector(0)
        eval_time: 270s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a link that loses 15% of its packets is a ticket within 70 s
    interval: 5s
    input_series:
      - { series: 'quayside_round_trip_seconds_count{machine="4", peer="control-0"}', values: 0+20x60 }
      - { series: 'quayside_round_trip_seconds_bucket{machine="4", peer="control-0", le="0.02"}', values: 0+19x30 587+17x29 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideSlowLink", alertstate="firing"}) or vector(0)
        eval_time: 150s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideSlowLink", alertstate="firing"}) or vector(0)
        eval_time: 220s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a machine that is robbed of its time is a ticket
    interval: 5s
    input_series:
      - { series: 'quayside_stolen_ratio{machine="0"}', values: 0.02x20 0.3x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideTimeStolen", alertstate="firing"}) or vector(0)
        eval_time: 100s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideTimeStolen", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: so is one whose parts wait for a core
    interval: 5s
    input_series:
      - { series: 'quayside_kept_waiting_ratio{machine="0"}', values: 0.1x20 0.4x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideShortOfCores", alertstate="firing"}) or vector(0)
        eval_time: 100s
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideShortOfCores", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a few elections are no ticket, and a stream of them is
    interval: 1m
    input_series:
      - { series: 'quayside_elections_total{team="control"}', values: 0+1x10 14+4x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideManyElections", alertstate="firing"}) or vector(0)
        eval_time: 10m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideManyElections", alertstate="firing"}) or vector(0)
        eval_time: 16m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a certificate is a ticket two weeks before its end
    interval: 1m
    input_series:
      - { series: 'quayside_certificate_expiry_seconds', values: 1209900x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideCertificateExpiring", alertstate="firing"}) or vector(0)
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideCertificateExpiring", alertstate="firing"}) or vector(0)
        eval_time: 6m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: and a page on its last day
    interval: 1m
    input_series:
      - { series: 'quayside_certificate_expiry_seconds', values: 86700x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideCertificateAboutToExpire", alertstate="firing"}) or vector(0)
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideCertificateAboutToExpire", alertstate="firing"}) or vector(0)
        eval_time: 6m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a store that will be full in six hours is a ticket
    interval: 1m
    input_series:
      - { series: 'quayside_disk_size_bytes{machine="0", holds="store"}', values: 10000x90 }
      - { series: 'quayside_disk_free_bytes{machine="0", holds="store"}', values: 8000-20x90 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideDiskFilling", alertstate="firing"}) or vector(0)
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideDiskFilling", alertstate="firing"}) or vector(0)
        eval_time: 55m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: and a page in its last half hour
    interval: 1m
    input_series:
      - { series: 'quayside_disk_free_bytes{machine="0", holds="store"}', values: 1000-20x45 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideDiskAboutToFill", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideDiskAboutToFill", alertstate="firing"}) or vector(0)
        eval_time: 26m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a machine that cannot run the rules is a page
    interval: 1m
    input_series:
      - { series: 'quayside_cannot_run_rules{role="sim", part="sim-0"}', values: 0 0 1 1 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideCannotRunRules", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideCannotRunRules", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: halted rules are a page, until a module is loaded again
    interval: 1m
    input_series:
      - { series: 'quayside_rules_halted{role="director", part="director-0"}', values: 0 0 1 1 0 0 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QuaysideRulesHalted", alertstate="firing"}) or vector(0)
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 0 }]
      - expr: count(ALERTS{alertname="QuaysideRulesHalted", alertstate="firing"}) or vector(0)
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="QuaysideRulesHalted", alertstate="firing"}) or vector(0)
        eval_time: 5m
        exp_samples: [{ labels: "{}", value: 0 }]
