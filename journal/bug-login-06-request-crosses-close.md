# A request crosses the close of an idle connection

- **Found by:** CI, where `a_rolling_restart_fails_no_login_refresh_or_userinfo_call` lost 1 of 200 logins to "connection closed before message completed".
- **Cause,** by reading: a stopping instance closed its idle HTTP/1.1 connections after 500 ms, and an application's pool sent a request on one at that moment.
- **Change:** It waits for 2 s, so that a pool uses up more of its connections and gets `Connection: close` on each. The test is unchanged, but slower stops mean fewer restarts in its 10 s.
- **Left:** HTTP/1.1 cannot remove that race, and its rate was not measured before or after.
