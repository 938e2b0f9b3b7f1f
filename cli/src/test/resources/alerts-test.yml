# For `promtool test rules`. Each case has a node that must raise an alert, and one that must not.
rule_files:
  - ../../../../deploy/prometheus/alerts.yml
evaluation_interval: 10s

tests:
  - name: states, an idle board and a stalled one
    interval: 10s
    input_series:
      - { series: 'up{job="quorate", instance="dead"}', values: 0x30 }
      - { series: 'up{job="quorate", instance="well"}', values: 1x30 }
      - { series: 'quorate_state{instance="well", state="ready"}', values: 1x30 }
      - { series: 'quorate_state{instance="well", state="damaged"}', values: 0x30 }
      - { series: 'quorate_state{instance="rotten", state="damaged"}', values: 1x30 }
      - { series: 'quorate_state{instance="alone", state="cut_off"}', values: 1x30 }
      - { series: 'quorate_receipts_awaited{instance="well"}', values: 9x30 }
      - { series: 'quorate_log_size{instance="well"}', values: 0+50x30 }
      - { series: 'quorate_receipts_awaited{instance="idle"}', values: 0x30 }
      - { series: 'quorate_log_size{instance="idle"}', values: 7x30 }
      - { series: 'quorate_receipts_awaited{instance="stuck"}', values: 9x30 }
      - { series: 'quorate_log_size{instance="stuck"}', values: 7x30 }
      - { series: 'quorate_close_overdue_seconds{instance="well"}', values: 0x22 5 0x7 }
      - { series: 'quorate_close_overdue_seconds{instance="unclosed"}', values: 0+10x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QuorateDown", instance="dead"}', value: 1 }
          - { labels: '{alertname="QuorateNeedsRepair", instance="rotten"}', value: 1 }
          - { labels: '{alertname="QuorateNotReady", instance="alone"}', value: 1 }
          - { labels: '{alertname="QuorateBoardStalled", instance="stuck"}', value: 1 }
          - { labels: '{alertname="QuorateCloseOverdue", instance="unclosed"}', value: 1 }

  # The clock starts at 0, so at 4m a deadline of 400 is 160 s away. One sample lasts for 5m.
  # "stuck" has the figures of a real server whose board hangs.
  - name: lines
    interval: 10s
    input_series:
      - { series: 'quorate_line_waiting{instance="brisk"}', values: 500x30 }
      - { series: 'quorate_line_admitted_total{instance="brisk"}', values: 0+900x30 }
      - { series: 'quorate_line_longest_wait_seconds{instance="brisk"}', values: 5x30 }
      - { series: 'quorate_line_quoted_wait_seconds{instance="brisk"}', values: 5x30 }
      - { series: 'quorate_deadline_seconds{instance="brisk"}', values: 400x30 }
      - { series: 'quorate_line_longest_wait_seconds{instance="late"}', values: 90x30 }
      - { series: 'quorate_line_quoted_wait_seconds{instance="late"}', values: 300x30 }
      - { series: 'quorate_deadline_seconds{instance="late"}', values: 400x30 }
      - { series: 'quorate_line_waiting{instance="stuck"}', values: 500x30 }
      - { series: 'quorate_line_admitted_total{instance="stuck"}', values: 7+5x30 }
      - { series: 'quorate_line_longest_wait_seconds{instance="stuck"}', values: 12x30 }
      - { series: 'quorate_line_quoted_wait_seconds{instance="stuck"}', values: NaN }
      - { series: 'quorate_deadline_seconds{instance="stuck"}', values: 400x30 }
      - { series: 'quorate_line_longest_wait_seconds{instance="new"}', values: 1x30 }
      - { series: 'quorate_line_quoted_wait_seconds{instance="new"}', values: NaN }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QuorateLongLine", instance="late"}', value: 1 }
          - { labels: '{alertname="QuorateLineOutlastsDeadline", instance="late"}', value: 1 }
          - { labels: '{alertname="QuorateLineNotMoving", instance="stuck"}', value: 1 }
          - { labels: '{alertname="QuorateLongLine", instance="stuck"}', value: 1 }
          - { labels: '{alertname="QuorateLineOutlastsDeadline", instance="stuck"}', value: 1 }

  - name: faults that leave a node ready
    interval: 10s
    input_series:
      - { series: 'quorate_fault{instance="full", kind="disk_nearly_full"}', values: 1x30 }
      - { series: 'quorate_fault{instance="full", kind="disk_slow"}', values: 0x30 }
      - { series: 'quorate_fault{instance="slow", kind="disk_nearly_full"}', values: 0x30 }
      - { series: 'quorate_fault{instance="slow", kind="disk_slow"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QuorateDiskNearlyFull", instance="full"}', value: 1 }
          - { labels: '{alertname="QuorateDiskSlow", instance="slow"}', value: 1 }

  - name: the whole election
    interval: 10s
    input_series:
      - { series: 'quorate_election_last_margin{instance="thin"}', values: 1x30 }
      - { series: 'quorate_election_problems{instance="thin"}', values: 0x30 }
      - { series: 'quorate_election_problems{instance="stopped"}', values: 2x30 }
      - { series: 'quorate_election_last_margin{instance="refused"}', values: 0x30 }
      - { series: 'quorate_election_refused_addresses{instance="refused"}', values: 3x30 }
      - { series: 'quorate_fault{instance="hidden", kind="unheard"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QuorateNoMarginLeft", instance="thin"}', value: 1 }
          - { labels: '{alertname="QuorateElectionInTrouble", instance="stopped"}', value: 1 }
          - { labels: '{alertname="QuorateBrowsersRefuse", instance="refused"}', value: 1 }
          - { labels: '{alertname="QuorateUnheard", instance="hidden"}', value: 1 }

  - name: a scrape every 30 s
    interval: 30s
    input_series:
      - { series: 'quorate_receipts_awaited{instance="well"}', values: 3x30 }
      - { series: 'quorate_log_size{instance="well"}', values: 0+3000x30 }
      - { series: 'quorate_receipts_awaited{instance="stuck"}', values: 3x30 }
      - { series: 'quorate_log_size{instance="stuck"}', values: 7x30 }
      - { series: 'quorate_connections_shed_total{instance="shedding"}', values: 0+600x30 }
      - { series: 'quorate_entries_invalid_total{instance="flooded"}', values: 0+6000x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateBoardStalled", instance="stuck"}', value: 1 }
          - { labels: '{alertname="QuorateSheddingConnections", instance="shedding"}', value: 1 }
          - { labels: '{alertname="QuorateInvalidBallots", instance="flooded"}', value: 1 }

  - name: a scrape every 60 s
    interval: 60s
    input_series:
      - { series: 'quorate_receipts_awaited{instance="well"}', values: 3x30 }
      - { series: 'quorate_log_size{instance="well"}', values: 0+3000x30 }
      - { series: 'quorate_receipts_awaited{instance="stuck"}', values: 3x30 }
      - { series: 'quorate_log_size{instance="stuck"}', values: 7x30 }
      - { series: 'quorate_connections_shed_total{instance="shedding"}', values: 0+600x30 }
      - { series: 'quorate_entries_invalid_total{instance="flooded"}', values: 0+6000x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateBoardStalled", instance="stuck"}', value: 1 }
          - { labels: '{alertname="QuorateSheddingConnections", instance="shedding"}', value: 1 }
          - { labels: '{alertname="QuorateInvalidBallots", instance="flooded"}', value: 1 }
