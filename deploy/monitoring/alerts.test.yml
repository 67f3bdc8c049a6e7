# Run with `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restored node that was down for 70 minutes
    interval: 1m
    input_series:
      - { series: splitpass_rollbacks_total, values: 0+0x10 _x70 1+0x10 }
    alert_rule_test:
      - alertname: SplitpassStoreRolledBack
        eval_time: 83m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A peer proved that the data directory is an old copy. Find out who restored it. A restart clears this alert."
  - name: a corrupt row that the node has repaired
    interval: 1m
    input_series:
      - { series: splitpass_corrupt_rows_total, values: 0+0x5 1+0x15 }
      - { series: splitpass_damaged_ranges, values: 0+0x5 1 0+0x14 }
    alert_rule_test:
      - alertname: SplitpassCorruptRow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A row failed its checksum since the node started. The node repairs it by itself. Check the disk and the memory."
      - { alertname: SplitpassCorruptRowNotReplaced, eval_time: 15m, exp_alerts: [] }
  - name: two disputed shares that are tolerated, and then a third
    interval: 1m
    input_series:
      - { series: splitpass_share_disputes_total, values: 0+8x30 }
      - { series: splitpass_missing_shares, values: 2+0x15 3+0x14 }
      - { series: splitpass_tolerated_missing_shares, values: 2+0x30 }
    alert_rule_test:
      - { alertname: SplitpassSharesMissing, eval_time: 15m, exp_alerts: [] }
      - { alertname: SplitpassShareDisputed, eval_time: 15m, exp_alerts: [] }
      - alertname: SplitpassSharesMissing
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The node lacks its share of some accounts, so they tolerate one failed operator fewer. See `splitpass operator status`."
  - name: a helper that lied once
    interval: 1m
    input_series:
      - { series: splitpass_share_disputes_total, values: 0+0x5 1+0x10 }
      - { series: splitpass_missing_shares, values: 0+0x16 }
      - { series: splitpass_tolerated_missing_shares, values: 0+0x16 }
    alert_rule_test:
      - alertname: SplitpassShareDisputed
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The other operators contradict each other about a share of this node. One of them lies, or the account's client dealt inconsistent shares. The log names an account, and any suspects."
