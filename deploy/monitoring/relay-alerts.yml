# Prometheus alerting rules for the provider's relays, scraped under the job name "splitpass-relay".
groups:
  - name: splitpass-relay
    rules:
      - alert: SplitpassRelayDown
        expr: up{job="splitpass-relay"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The relay does not answer scrapes. Clients that reach it fall back to slower routes."
      - alert: SplitpassRelayNotReady
        expr: splitpass_relay_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Fewer than three operators answer the relay. Check its network, and run `splitpass status`."
      - alert: SplitpassRelayLinkDegraded
        expr: splitpass_relay_links{route!="datagram"} > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nodes of operator {{ $labels.operator }} answer no datagram. Their route is {{ $labels.route }}."
      - alert: SplitpassRelayNotListed
        expr: sum without (route) (splitpass_relay_links{route!="down"}) > splitpass_relay_listed_links
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Nodes of operator {{ $labels.operator }} limit all the relay's clients as one. Send it the output of `splitpass relay-key`."
      - alert: SplitpassRelayQueueFull
        expr: rate(splitpass_relay_link_events_total{event="queue_full"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A node of operator {{ $labels.operator }} answers too slowly, and the relay evicts its oldest packets."
      - alert: SplitpassRelayConnectionsHigh
        expr: splitpass_relay_open_connections / splitpass_relay_max_connections > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The relay is near its limit on connections. Add relays, or raise --max-connections and the descriptor limit."
      - alert: SplitpassRelayReloadFailed
        expr: splitpass_relay_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "The relay could not load its new certificate, and still presents the old one. See its log."
