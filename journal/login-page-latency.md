# The login page's round trips and download

**Problem.** From the application's redirect to its token, Chromium took 1,320 ms with an empty cache and 872 with a filled one, at a round trip of 40 ms and 25 Mbit/s.
The page made 11 and 13 sequential round trips, and downloaded 1,000 KB. The targets were 750 and 600 ms.

**Method.** `apps/login/scripts/measure-page`, with release builds, PostgreSQL and the default Argon2 profile, all on four cores. A proxy adds the delay and TCP's
handshake, but no slow start, so a real cold login takes a few round trips more. The form is submitted as soon as it exists. A user who types hides the download and the client's start.
The earlier figures come from another harness, and were not repeated with this one.

| Load average of the 32-core machine | Logins | Cold, median and range | Warm |
|---|---|---|---|
| 16 to 25 | 15 | 638 ms (610-718) | 467 (401-591) |
| 34 to 50 | 9 | 871 (781-927) | 668 (605-729) |
| 2, then rising fast, just after a run of CI | 5 | 856 (826-956) | 717 (655-760) |
| Eight cores of their own, with [paced workers](login-cpu.md), two runs | 10 each | 681 (664-695), 635 (613-649) | 493 (447-506), 439 (423-452) |
| The same, between those, without them | 10 | 660 (639-685) | 473 (457-502) |

So the targets are met on idle cores, and missed while compilers share the cores.

## Each change

| Change | Saves, by count |
|---|---|
| The authorization endpoint serves the page itself | One round trip |
| Brotli files, written by the build | 640 KB of 963, or 205 ms cold |
| The document preloads the module, the worker and `cluster.json`, and the client starts before a field has the focus | Two round trips cold |
| `lookup` also returns the challenge | One |
| The relay's requests carry cookies, and so use the page's connection | Two cold |
| The login's response names the redirect | One |

An attempt to measure the last five one at a time failed. The machine's load rose from 2 to 70 meanwhile, and the unchanged page's medians ranged from 856 to 980 ms cold and from 717 to 889 warm. That exceeds
most of the gains. Two stand out cold: no compression (1,144 to 1,281 ms), and a second connection (973 to 1,177).

## Where the time goes

A traced warm login took 444 ms. Five round trips take 200 ms: the document, the lookup, the relay's two and the login; the callback adds half of one. Argon2 takes about 60 ms. The rest
is the browser: a new renderer for the isolated origin, the script, and about 25 ms of the library's start.

## Rejected

- `cluster.json` inside the document. It can have 100 KB, and the document is never cached. Its URL now names its digest.
- Sending cookies to every same-origin relay by default. An application's proxy could pass them to a relay that it does not trust, so this is the option `relayCredentials`.
- The lookup while the user types. A login whose challenge precedes a logout is refused, so a challenge must be fresh.

Naming the redirect caused [a bug](bug-login-05-request-completed-early.md).
