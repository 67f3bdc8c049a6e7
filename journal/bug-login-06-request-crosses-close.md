# A request crosses the close of an idle connection

- **Found by:** CI, where `a_rolling_restart_fails_no_login_refresh_or_userinfo_call` lost 1 of 200 logins to "connection closed before message completed".
- **Cause:** A stopping instance closed its idle HTTP/1.1 connections, and an application's pool sent a request on one at that moment. An idle timeout had the same race.
- **Wrong guess:** that HTTP/1.1 cannot remove the race. The first change only moved the close from 0.5 to 2 s after the stop.
- **Fix:** The instance needs a signal that makes a pool discard the connection, and after which it can still respond. An unsolicited `100 Continue` is one. A pool drops an idle connection
  that becomes readable. A client whose request has crossed the signal reads it as an interim response, and then gets the real one with `Connection: close`. The close follows 2 s later.
- **A second race:** With three copies of the test on three cores, 1 of 12 lost two logins before they were sent, on HTTP/2. hyper's client repeats such a request only on a connection that it has used, so I took it
  for a GOAWAY that overtook the first request. A connection without a request now gets its GOAWAY a second later.
- **Rejected,** by reasoning:
  - An unsolicited 408, as HAProxy sends. curl and Go repeat a request after a close without a response, and would get an error instead.
  - The first bytes of a status line. A pool that discards idle bytes and keeps the connection would then read a broken response.
  - A retry in the generator, which would also hide a request that the instance drops half way.
- **Left:** A proxy gets no signal, because nginx takes an unexpected 1xx for the final response (not tried here). A client that refuses one, or never looks at its idle connections, has the race as before.
- **Test:** `a_request_that_crosses_the_end_of_an_idle_connection_is_served` sends its request after the instance's first byte or close. It failed before the fix. The restart test is unchanged.
