# Prometheus alerting rules for one operator's nodes, scraped under the job name "splitpass".
groups:
  - name: splitpass
    rules:
      - alert: SplitpassNodeDown
        expr: up{job="splitpass"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The node does not answer scrapes. Its accounts depend on the other four operators."
      - alert: SplitpassNodeNotReady
        expr: splitpass_ready == 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "The node does not answer for all its partitions. Check its log and the progress of its rebuild."
      - alert: SplitpassStorageFailing
        expr: splitpass_storage_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node cannot write and refuses logins. Free disk space or replace the disk."
      - alert: SplitpassAuditLogFailing
        expr: splitpass_audit_log_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node cannot write its audit log, and refuses resets and administration. Free disk space, or replace the file and reload."
      - alert: SplitpassAuditLinesDropped
        expr: increase(splitpass_audit_log_dropped_lines_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The audit log has a gap. The other operators' logs have the committed writes."
      - alert: SplitpassDatabaseCorrupt
        expr: splitpass_database_corrupt == 1
        labels: { severity: critical }
        annotations:
          summary: "A page of the database is corrupt. The node refuses requests. Check the disk, and restart the node: it then rebuilds from three other operators."
      - alert: SplitpassCorruptRowNotReplaced
        expr: splitpass_damaged_ranges > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A row is corrupt and the peers have not supplied its replacement. The node refuses the accounts around it. Check its log and its peers."
      - alert: SplitpassCorruptRow
        expr: splitpass_corrupt_rows_total > 0
        labels: { severity: warning }
        annotations:
          summary: "A row failed its checksum since the node started. The node repairs it by itself. Check the disk and the memory."
      # A rollback is proved before the first scrape, so increase() would miss it.
      - alert: SplitpassStoreRolledBack
        expr: splitpass_rollbacks_total > 0
        labels: { severity: critical }
        annotations:
          summary: "A peer proved that the data directory is an old copy. Find out who restored it. A restart clears this alert."
      - alert: SplitpassRecordConflict
        expr: increase(splitpass_record_conflicts_total[1h]) > 0 or (splitpass_record_conflicts_total > 0 unless splitpass_record_conflicts_total offset 1h)
        labels: { severity: critical }
        annotations:
          summary: "Two certified records have one version. An operator is faulty or compromised."
      - alert: SplitpassRetiredKeyWrite
        expr: increase(splitpass_retired_key_writes_total[1h]) > 0 or (splitpass_retired_key_writes_total > 0 unless splitpass_retired_key_writes_total offset 1h)
        labels: { severity: critical }
        annotations:
          summary: "A new write was signed with retired keys. Unless the node was down, paused or cut off during a rotation, it may be forged: see the audit log."
      - alert: SplitpassSharesMissing
        expr: splitpass_missing_shares > splitpass_tolerated_missing_shares
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node lacks its share of some accounts, so they tolerate one failed operator fewer. See `splitpass operator status`."
      - alert: SplitpassShareDisputed
        expr: increase(splitpass_share_disputes_total[1h]) > 0 unless 0 < splitpass_missing_shares <= splitpass_tolerated_missing_shares
        labels: { severity: critical }
        annotations:
          summary: "The other operators contradict each other about a share of this node. One of them lies, or the account's client dealt inconsistent shares. The log names an account, and any suspects."
      - alert: SplitpassRegistrarAtCap
        expr: increase(splitpass_ticket_cap_refusals_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A provider's key is at its cap of resets and erasures, and may be stolen. The audit log names it. Ask the provider, and suspend it or raise the cap with `splitpass operator limit-registrar`."
      - alert: SplitpassChainForked
        expr: delta(splitpass_forked_keys[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Operator {{ $labels.owner }} signed contradicting updates of cluster.json. Replace its entry."
      - alert: SplitpassNoSpareOperator
        expr: count without (peer) (splitpass_unreachable_peer_nodes > 0) >= 2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Nodes of two peer operators are unreachable. One more failure may stop logins."
      - alert: SplitpassPeerUnreachable
        expr: splitpass_unreachable_peer_nodes > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A node of operator {{ $labels.peer }} does not answer heartbeats."
      - alert: SplitpassPeerLag
        expr: splitpass_peer_lag_seconds > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node is behind the commit feed of operator {{ $labels.peer }}."
      - alert: SplitpassClockUntrusted
        expr: splitpass_clock_trusted == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The wall clock stepped and two peers have not confirmed the time. The node evaluates nothing."
      - alert: SplitpassOverloaded
        expr: avg_over_time(splitpass_shed_fraction[5m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node sheds logins. Add cores or nodes."
      - alert: SplitpassNoDatagrams
        expr: |
          rate(splitpass_connections_total{result="established"}[15m]) > 10
            and ignoring(result) sum without (source, result) (rate(splitpass_packets_total{source="unvalidated"}[15m])) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Clients connect, but no datagram arrives. Open the client port for UDP: HTTPS is slower and costs several times the CPU."
      - alert: SplitpassSlowLogins
        expr: histogram_quantile(0.99, rate(splitpass_request_duration_seconds_bucket{kind="start"}[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The 99th percentile of start requests exceeds 100 ms."
      - alert: SplitpassSlowDisk
        expr: rate(splitpass_fsync_seconds_total[5m]) / rate(splitpass_fsyncs_total[5m]) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A group commit takes more than 20 ms on average."
      - alert: SplitpassConnectionsNearLimit
        expr: splitpass_open_connections / splitpass_max_connections > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Raise the descriptor limit and limits.max_connections, or add nodes."
      - alert: SplitpassManyThrottledAccounts
        expr: splitpass_throttled_accounts > 100 + splitpass_records / 100
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of accounts are at their guess limit. Someone is guessing passwords."
      - alert: SplitpassCertificateExpiresSoon
        expr: splitpass_certificate_expires_soon == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The node's certificate expires within 30 days. Issue a new one and reload."
      - alert: SplitpassCertificateExpiring
        expr: time() + 3 * 86400 > splitpass_certificate_expiry_timestamp_seconds
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.certificate }} certificate expires within 3 days. Renew it and reload."
      - alert: SplitpassReloadFailed
        expr: splitpass_reload_failed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node still uses its previous keys and certificates, and a restart would fail."
