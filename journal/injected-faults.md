# Showing that the checker catches faults

## Problem

A checker that finds nothing may be unable to find anything. Seven faults had to be injected and caught, with no
switch for them in the product's source.

## Options

- **Cargo features or `cfg`.** Rejected: one wrong build flag would ship a broken node.
- **One patched copy and build per fault.** Only reasoned about: seven builds, and no control on the same program.
- **One patched copy in which an environment variable selects the fault.** Chosen. The cold build took 80 s on a
  busy machine; with no variable the same program is the control. A patch whose text is gone fails the script.

## Timed attacks

Random scenarios were not tried against the faults. By arithmetic they would catch few: a guesser without a device
key gets 10L/9 guesses, the bound is 5L/3, and one lost entry does not close that gap. Each fault therefore has an attacker that
repeats its gain until it passes the bound.

| Attack on a missing fsync | Seeds that showed it |
|---|---|
| Ten guesses, then a power loss everywhere | 0 of 4: the last guesses waited 500 ms for room, and the disks synced meanwhile |
| Six guesses, then the power loss | 3 of 12 |
| A power loss after each guess | 12 of 12 |

Three faults needed more than a deleted line:

- **No z term.** A wrong password does not show whether three answers combined. The attacker first tests, on
  another account, whether answers with two timestamps give the same output as with one, and counts its guesses only then.
- **An empty disk** has two defenses, the local check and the log position that peers hold. The patch removes both.
- **An acknowledgement by two** went uncaught once clients waited for all five operators or a lease, which gives the others time to learn of the write.
  The patch removes that wait too.
