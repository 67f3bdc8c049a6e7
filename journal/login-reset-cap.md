# The delay of a reset at the hourly cap

## Problem

A reset by link that the operators refuse at their [hourly cap](../docs/guide/tickets.md) told the user to wait an hour. The window slides, so the real delay is between a second and an hour.

| Option | Result |
|---|---|
| A delay in the operators' refusal | Exact, but it is a new encoding that clients of 0.4.1 cannot read, and the npm package has no room for it. |
| A scan of the last hour's events | Any holder of a link could make the service read an hour of events. |
| **An item for each minute with a reset** (chosen) | At most 61 rows, one read for each reset, and no change for a login |

The page names the time until the oldest of those resets leaves the window. The service records a reset at its login, so that is a little late rather than early.

## Limits

It is an estimate. The service does not count erasures or another program's use of its key, which makes it too long. It is too short if the cap was lowered, if the account's node has used its own share,
or if another user is quicker, and the next attempt then gets a new one. Without any recorded reset, as with a suspended key, it is an hour.
