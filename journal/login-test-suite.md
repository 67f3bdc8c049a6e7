# Testing the login service from outside, and in parallel

**Problem.** The server was to be rewritten in Rust, and 55 of 192 tests imported its modules. The suite also took 8 to 10 minutes of CI, with two files at a time.

## Independence

Tests now reach the server only through its commands, HTTP, signals, metrics and tables.

| Need | Chosen | Tried or rejected |
|---|---|---|
| A later wall clock | A preloaded library of 25 lines, which the tests compile | libfaketime: the Rust server hung at its start, presumably since its allocator reads the clock while libfaketime allocates. A test option in the server: it would ship. |
| A transaction that stops halfway | A table lock or a deferred trigger, and `SIGSTOP` | Calling the server's functions |
| Old databases in PostgreSQL | The old migrations' statements, saved beside each fixture, and the fixture's rows | Running the new server's migrations, which would test them against themselves |
| The schema of 0.4.1 | A fixture that this release wrote while it was killed with unsent mail, a rotated and a DPoP-bound token | |

Seven tests need a fault inside one function, such as a failure at each statement of a migration. Those became tests of `crates/splitpass-login`. The test of
Node.js's two threads for name lookups went with Node.js.

## What the two servers did differently

The Rust server passed its first whole run except for these, which all were the tests' assumptions:

- Two tests stopped three operators and expected 503 at once. The new server relies on the login's lease, so they now wait for its end.
- Three counted rows of `events`, where a login now appears only when its session ends. A fourth passed by accident with that count.
- Two matched the wording of a library's error.

The new tests found one fault in the Node.js server: of eight simultaneous requests with one client assertion, two were accepted. The Rust server accepts one.

## Duration

In CI on 32 cores, beside other suites, 485 tests took 136 s in one run. Three things changed together, and were not timed apart there:

- 12 files run at once instead of two. Each already had its own cluster on reserved ports.
- The network cuts are three files, and the journeys two. One process drove all of their browsers, and was the longest path: 379 s on four cores, with the Node.js server.
- A command of the Rust program starts in milliseconds. On four busy cores, the tests of `import-users` took 110 s, and their whole file now takes 15 to 25.

The deletion tests no longer wait 20 s for the cleanup. The tests of the server's own timeouts still wait for them, in parallel with the others.

## Limits

The cases from the OpenID Foundation's plans are rewritten, and are no certification. The Basic OP plan sends a request with neither PKCE nor a nonce, which the service refuses on purpose.
Firefox and WebKit run one sequence of the main flows, without network cuts, because Playwright drives only its own builds of them.
