# Prometheus alerting rules for the login service, scraped under the job name "splitpass-login".
# ../relay-alerts.yml covers its built-in relay.
groups:
  - name: splitpass-login
    rules:
      - alert: SplitpassLoginDown
        expr: up{job="splitpass-login"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "An instance of the login service does not answer scrapes."
      - alert: SplitpassLoginOperatorsUnavailable
        expr: >-
          sum(rate(splitpass_login_session_checks_total{result="unavailable"}[5m]))
          / sum(rate(splitpass_login_session_checks_total[5m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Three operators do not answer session checks. Run `splitpass status`, and check `rate_limit.back_ends`."
      - alert: SplitpassLoginErrors
        expr: >-
          sum(rate(splitpass_login_request_duration_seconds_count{status="500"}[5m]))
          / sum(rate(splitpass_login_request_duration_seconds_count[5m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Requests fail inside the login service. Check its database and its log."
      - alert: SplitpassLoginRelayFailing
        expr: sum(rate(splitpass_login_request_duration_seconds_count{status="502"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The login service cannot reach its relay, so pages contact the operators directly."
      - alert: SplitpassLoginOverloaded
        expr: sum by (instance) (rate(splitpass_login_refusals_total[5m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An instance of the login service refuses logins. Add instances, or check its database."
      - alert: SplitpassLoginReloadFailed
        expr: splitpass_login_reload_failed == 1
        labels: { severity: warning }
        annotations:
          summary: "The login service refused its changed files, and would not start with them. Its log names the cause."
      - alert: SplitpassLoginMailFailing
        expr: >-
          sum(rate(splitpass_login_messages_total{result!="sent"}[10m]))
          / sum(rate(splitpass_login_messages_total[10m])) > 0.2
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The mail server does not accept messages, so sign-ups and resets fail."
      - alert: SplitpassLoginNoticesFailing
        expr: sum(rate(splitpass_login_logout_notices_total{result="failed"}[15m])) > 0
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: "An application does not accept logout notices, so its users stay logged in. The log names it."
      - alert: SplitpassLoginJobFailing
        expr: rate(splitpass_login_job_failures_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A background job of the login service keeps failing. See its log."
      - alert: SplitpassLoginUsersThrottled
        expr: >-
          sum(rate(splitpass_login_events_total{type="reported_throttled"}[15m]))
          > 0.05 * sum(rate(splitpass_login_events_total{type="login"}[15m])) + 0.01
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Many users find their accounts throttled, so someone is probably guessing passwords."
      # A crowd with 25% typos has a third as many unfinished logins as finished ones.
      - alert: SplitpassLoginUnfinished
        expr: >-
          sum(rate(splitpass_login_attempts_total{result=~"unfinished|untracked"}[5m]))
          > sum(rate(splitpass_login_attempts_total{result="finished"}[5m])) + 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most logins never finish, so someone is trying passwords, or the operators are unavailable. See docs/guide/attacks.md."
      - alert: SplitpassLoginSourcesSlowed
        expr: sum(rate(splitpass_login_attempts_total{result=~"slowed|relay_slowed"}[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The login service slows sources down whose logins do not finish. The log names them."
      - alert: SplitpassLoginAccountTargeted
        expr: >-
          sum(increase(splitpass_login_attempts_total{result="repeated_for_account"}[15m]))
          > 50 + 0.01 * sum(increase(splitpass_login_attempts_total{result="finished"}[15m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Many logins of the same accounts never finish. The log has their pseudonyms."
      - alert: SplitpassLoginHookFailing
        expr: sum(rate(splitpass_login_attempts_total{result="hook_failed"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "attempts.hook fails, so it demands no challenges. The log names the cause."
