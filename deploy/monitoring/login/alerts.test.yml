# Run with `promtool test rules`. The login service's own tests check that the metrics exist.
rule_files: [alerts.yml]
tests:
  - name: a healthy service raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="splitpass-login"}', values: 1+0x40 }
      - { series: 'splitpass_login_session_checks_total{result="current"}', values: 0+600x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="200"}', values: 0+600x40 }
      - { series: 'splitpass_login_messages_total{result="sent"}', values: 0+10x40 }
      - { series: 'splitpass_login_events_total{type="login"}', values: 0+100x40 }
      - { series: 'up{job="splitpass-login",instance="b"}', values: 1+0x40 }
      - { series: 'splitpass_login_session_checks_total{result="unavailable"}', values: 0+1x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="500"}', values: 0+1x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="502"}', values: 0+0x40 }
      - { series: 'splitpass_login_refusals_total{kind="lookup"}', values: 0+0x40 }
      - { series: 'splitpass_login_messages_total{result="deferred"}', values: 0+1x40 }
      - { series: 'splitpass_login_logout_notices_total{result="failed"}', values: 0+0x40 }
      - { series: splitpass_login_reload_failed, values: 0+0x40 }
      - { series: 'splitpass_login_job_failures_total{task="expiry"}', values: 0+0x40 }
      - { series: 'splitpass_login_events_total{type="reported_throttled"}', values: 0+1x40 }
      - { series: 'splitpass_login_attempts_total{result="finished"}', values: 0+3000x40 }
      - { series: 'splitpass_login_attempts_total{result="unfinished"}', values: 0+1000x40 }
      - { series: 'splitpass_login_attempts_total{result="repeated_for_account"}', values: 0+10x40 }
      - { series: 'splitpass_login_attempts_total{result="slowed"}', values: 0+1x40 }
      - { series: 'splitpass_login_attempts_total{result="hook_failed"}', values: 0+0x40 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 35m
        exp_samples: []
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="splitpass-login"}', values: 1+0x40 }
      - { series: 'splitpass_login_session_checks_total{result="current"}', values: 0+600x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="200"}', values: 0+600x40 }
      - { series: 'splitpass_login_messages_total{result="sent"}', values: 0+10x40 }
      - { series: 'splitpass_login_events_total{type="login"}', values: 0+100x40 }
      - { series: 'up{job="splitpass-login",instance="b"}', values: 0+0x40 }
      - { series: 'splitpass_login_session_checks_total{result="unavailable"}', values: 0+60x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="500"}', values: 0+60x40 }
      - { series: 'splitpass_login_request_duration_seconds_count{status="502"}', values: 0+5x40 }
      - { series: 'splitpass_login_refusals_total{kind="lookup"}', values: 0+60x40 }
      - { series: 'splitpass_login_messages_total{result="deferred"}', values: 0+10x40 }
      - { series: 'splitpass_login_logout_notices_total{result="failed"}', values: 0+1x40 }
      - { series: splitpass_login_reload_failed, values: 1+0x40 }
      - { series: 'splitpass_login_job_failures_total{task="expiry"}', values: 0+12x40 }
      - { series: 'splitpass_login_events_total{type="reported_throttled"}', values: 0+20x40 }
      - { series: 'splitpass_login_attempts_total{result="finished"}', values: 0+100x40 }
      - { series: 'splitpass_login_attempts_total{result="unfinished"}', values: 0+200x40 }
      - { series: 'splitpass_login_attempts_total{result="repeated_for_account"}', values: 0+10x40 }
      - { series: 'splitpass_login_attempts_total{result="slowed"}', values: 0+60x40 }
      - { series: 'splitpass_login_attempts_total{result="hook_failed"}', values: 0+1x40 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 35m
        exp_samples: [{ labels: "{}", value: 14 }]
