# Two refusals in the simulator, open

**Found by** CI at commit 19836763, where 2 of 6,400 seeds violate availability. All had passed at 67573235. Neither loses a write or allows a guess.

- **Seed 6200.** With a guess limit of 6, an account under attack and one rebuilt operator, two concurrent logins with the device key are both throttled. One reaches only
  three operators, the rebuilt one among them. My guess is that it never gets a quorum, and keeps the reservations that the other needs.
- **Seed 4109.** A client without UDP resets through three operators, of which its relay censors one. The write commits after 4 to 7 s, and another of the three loses
  its disk before it acknowledges. My guess is that the connection to the censored operator, which now waits for a third of the timeout, is too late.

**What was done.** Seed 6200 fails with commit 1e0fddda, which serves a release before a retry in the same pass, and passes without it. Seed 4109 needs that commit and the
clients' last changes together. The commit is reverted. A retry can therefore again lose the reservation that it has just got, which may be what lets the other login through.

**Why this is open.** That commit also shifts the random stream, so the revert may only hide both scenarios, above all the second. No trace confirmed either guess, and neither has a test.
`splitpass-sim --seed 6200 --verbose` at 19836763 shows the first.
