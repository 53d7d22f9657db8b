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
