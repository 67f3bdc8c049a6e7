# Goodput falls at ten times the capacity (open)

**Found in** the [load model](load-model.md#goodput-in-an-overload).

**Symptom.** Successful logins fall to 42% of the capacity, and to 16% through a relay. Pulses of bots' third copies raise the p99 to 4 s.

**Cause.** Receiving and refusing the shed logins and their retries takes most of a node's time.

**Why it is open.** [The computed bound](load-model.md#overloads) is 73% even if a shed login sends nothing after its hints. More needs cheaper packets, or clients that give up
in silence, and a lost datagram would then fail a login. That page has the options that were tried. No further one was.

**Tests.** `ten_times_the_capacity_through_a_relay_leaves_it_to_logins` is expected to fail. The one by datagram [now passes](three-operators-per-login.md), although real processes still miss the target. The pulses have none.
