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
