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
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="QuorateDown", instance="dead"}', value: 1 }
          - { labels: '{alertname="QuorateNeedsRepair", instance="rotten"}', value: 1 }
          - { labels: '{alertname="QuorateNotReady", instance="alone"}', value: 1 }
          - { labels: '{alertname="QuorateBoardStalled", instance="stuck"}', value: 1 }
