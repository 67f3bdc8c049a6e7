# Reporting a wrong password beside a paused operator

**Problem.** Four evaluations that open nothing do not prove a wrong password, because two may be lies. So a typo waited 1.75 s for the fifth operator and opened a connection to it.
Only then did it ask the others whether the fifth is out of service.

**Decision.** The client asks as soon as four consistent evaluations fail, beside its other requests. If all four report the outage, three round trips of silence exclude the fifth, and at least 300 ms.
Any packet from it, even a hint, restores the long wait. The threat model states what two liars gain.

| In the simulator, with one operator paused | Before | After |
|---|---|---|
| For over 13 s, at a round trip of 20 ms | 1,790 ms, one connection | 300 ms, none |
| The same at 8 to 110 ms, by datagram or relay, whichever operator | not measured | under 600 ms, none |
| For under 10 s | the timeout | until the others report it, or the timeout |

**The first seconds of a pause stay slow.** Peers report an outage after 10 s. The client now repeats its question every second, to one witness at a time, so a typo ends when the report arrives.
Over a whole run with a pause of 60 s, the p99 of typos is therefore still about 9 s.

**When to connect.** A rejection without a report still needs a connection to the fifth, or two liars could reject a password whose third honest operator lacks UDP. It opens after a third of the timeout.

Opening it with only a fifth left was wrong. It lowered a run of 20 s that began with the pause from 0.024 connections per operation (with a third left) to 0.012. But a language model's review then had
two liars reject a correct password beside an honest operator whose connection took 2.5 s. So each typo in the first 7 to 10 s of a pause costs one connection.

## Stalled operators

That connection failed the test of a slow node (0.031 per operation against 0.02), and it gave an operator that only HTTPS reaches two thirds of the timeout against two liars. Both have one cause: for 10 s the client could not
tell a paused operator from blocked UDP. `GetPeerStatuses` now reports a heartbeat that has timed out, about 2.5 s into a pause. While all four members do, the client opens no connection, and still waits for the outage or its timeout.
Any other silent operator gets its connection after 1.25 s.

| Option | Result |
|---|---|
| Report an outage after 3 s | Only reasoned about. Two liars could reject a password beside an operator that pauses for 5 s, also for clients of 0.4.1. |
| Connect after 600 ms, as 0.4.1 does | In the load model a starved node then got typos' connections before their first retry: 0.025 per operation. |
| Report `unavailable` if the connection was late, or the operator has shed the login | It restores the old promise fully. But one forged hint beside a crashed operator then denied a typo its verdict (seed 523 with `--ingress-faults`), and the checker would have needed a wider excuse. |
| Postpone the timeout by the connection's delay | Not built. A typo could take 15 s without any liar. |

So the promise is restored only in part. Liars that delay their own evaluations keep the client without a quorum, and its rationed connection can then open after 5.9 s. The threat model says so.

The simulator and the model passed, and real processes still showed 0.052 connections per operation. There were three causes, each hidden by the one before:

| Cause | Fix |
|---|---|
| A silent peer's connection is closed after 4 s. That fails a heartbeat early, which looked like a refused connection. | A peer stays stalled until it answers. |
| A node that shed a typo's start got only two retries before the connections. | A retry every second, each with a new shedding tag |
| An overloaded node ranked the question as a retry, so its report never came. | The question continues the login. |

The test then gave 0.007. For the second cause I first blamed an unchanged shedding tag, and that commit's message says so. Its test passes without the new tag, because the login's other retry timer usually renews it.

## Option not taken: the same report for a change

A change waits for five acknowledgements, or for a lease of 3 s after the third. So beside a paused operator its p99 is 3.5 s. Commit `9f0be07b` ended that wait at four acknowledgements
and four reports of the outage, which took under 300 ms at a round trip of 20 ms.

It is weaker in one execution. Two liars and an honest fifth that is cut off from its peers sign a session with the old password just before the write, and the fifth gets the write within the lease.
The change is then reported while a verifier still accepts that session. So it was removed.

## Option not taken: a report after 1 s

In a flash crowd the typos of a pause's first 10 s are 5% of a run's, so their p99 is 10 s against a target of 1.5. I built a report after one unanswered heartbeat of 1 s. In the simulator a typo that began 1 s into
a pause then took 1.85 s by datagram, and from the third second 300 ms.

**It is weaker, and so is every design that meets that target.** Take a typo 1 s into a long pause, and a correct password beside two liars 1 s into a pause of 5 s. The client gets four consistent evaluations that open nothing,
four reports and no packet from the fifth in both. It cannot reject the first within 1.5 s and log in with the second. Two fault tests require that login, and failed. Only a proof of each evaluation would separate the cases,
and that reveals which accounts exist.

## Waiting without polling

A waiting typo asked one witness every second, and a flash crowd has 250,000 of them by the tenth. A stalled status now carries the seconds until the outage, rounded up, which spreads those clients over a second.
A client that has only a relay asks again at that time. Others still poll, because a changed report opens their connection to the fifth. The relay also awaits all four reports, where it responded after three.

| A typo through a relay 45 ms away, 0.2% loss, one run each | Requests: before | After | p50; p99 before, ms | After |
|---|---|---|---|---|
| The pause's first 12 s, 240 typos | 9.5 | 6.5 | 3,870; 9,816 | 4,908; 10,012 |
| From its 15th second, 300 typos | 4.0 | 3.0 | 719; 968 | 719; 987 |

The first row's median rose by 1 s. The rounding explains up to that much, and so does the pause's position between two heartbeats. I did not separate them. The remaining requests repeat the start to the fifth, which may return.
