# Refusing outdated peers

## Problem

Takeovers, share transfers and backups took a peer's `InvalidRequest` for an earlier release, and went on without its revocations, lineages, approvals or copies. Any peer could send that refusal. Once those
branches are gone, a node beside a really old peer would fail in many places, with messages that name no cause.

## Options

No message between peers names a release, heartbeats decode strictly, and 0.4.1 must stay a peer.

| Option | Decision |
|---|---|
| A new version in the ALPN name | 0.4.1 offers only the old one, as 0.2.0 does. |
| Ask the peer's client port for its status | That port may be behind a proxy, and its answer is not tied to the connection. |
| **Begin each connection with a request that 0.4.0 introduced** | Shipped. It changes nothing at the peer, and calls follow without waiting for its response. |

A refusal ends the connection, fails its calls, and logs the operator, the address and the upgrade path. 0.4.0 has the messages of 0.4.1, so it passes.

A node still serves an outdated peer's requests, because it cannot ask on a connection that the peer opened. It only gives that peer no part in its own decisions.

The check was tested against the refusal's bytes, not against a program of 0.3.0.
