# Protocol logic as async functions over injected traits

## Problem

One seeded simulator must run the production logic of nodes and clients, and the same client must run natively
and in WebAssembly. So the logic can own no socket, disk, clock or random number generator.

## Options

Only the chosen one was built; the others were reasoned about.

- **Explicit state machines**, with events in and actions out, as in quinn. A takeover has five steps, each with a
  quorum, timeouts and paging, and a write has about as many. Each wait would become a state, written by hand.
- **turmoil under the real tokio server.** It would cover HTTP and TLS too, but LMDB and the log's threads are
  outside its control, and every seed would pay for five TLS handshakes per login.
- **Async functions over traits** (chosen): `Environment` and `Store` for nodes, `Platform` and `Channel` for
  clients. The compiler writes the state machines. "Persist, then reply" is an `await` on a log position.

## Results

The scheduler, disk and network of the simulator came to about 650 lines. Its first test, that a seed determines
every request's bytes and time across a wipe and a rebuild, passed at once. The same traits later carried the
load generator's botnet and the fault harness's workload to real processes without a second implementation.

The costs:

- Any `await` can be the last, because a disconnect drops the future. Undo work lives in destructors.
- Determinism is a convention: no hash-map order and no randomized `select!` in anything observable.
- The simulator does not see HTTP, TLS, threads or the real store. Only the fault harness on real processes does.
