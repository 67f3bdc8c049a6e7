# Logins failed with five nodes on one core (open)

**Found by** a language model that tested the cluster under load. It left no reproduction.

**Symptom.** In a flood, 5 of 180 returning devices' logins failed. Correct logins timed out for seconds after an outage. With stalls of 80 ms and no
failed login, nodes counted 10,669 packets as shed.

**What is known.** The timeouts resemble [bug-kb33-slow-after-an-overload.md](bug-kb33-slow-after-an-overload.md). In the load model, where each node has its own core, no returning
device with UDP fails at ten times the capacity, and stalls shed nothing. By reading, a node that gets less of a shared core than its load needs for a second
is overloaded. It then sheds first the requests that it leaves to the other four operators, which would explain a count without a failed login.

**Why it is open.** It was not reproduced, so no fix was attempted and no test shows it. The model has no cores that nodes share.
