# The client in a browser

## Speed

The targets: a login within 400 ms with the default Argon2 profile, and no block of the page longer than 50 ms.
`sdk/scripts/measure-login.js` measures both. All times here are from Chromium on a shared 32-core Zen 5 machine.

### The first version

Its last run, of ten pages at a load average of about 65, in ms:

| | Minimum | Median | Maximum | Longest block |
|---|---|---|---|---|
| Import and `Client.create` | 92 | 110 | 131 | 33 |
| First login of a page | 319 | 499 | 532 | 41 |
| Later logins | 278 | 435 | 501 | 34 |

The blocks meet their target. The median login misses it on this machine, and no idle machine was measured. Loading and `preconnect` in
one task blocked for up to 81 ms, so the example calls `preconnect` when the password field gets the focus.

**Only Argon2id runs in a worker.** The alternative, the whole client in the worker, was not built: Argon2id would stall its timers and
replies. A profile of logins with the minimal Argon2 profile showed 20 to 55 ms of main-thread work per login, spread over its
replies. The first measurement showed blocks of over 100 ms, but it began while Chromium was still starting the page's process, at a
load average of 85. The script now waits a second, and measures loading and logging in separately.

**Argon2id is nearly all of the time, and depends on the machine's other work.** Alternating runs, in ms:

| Implementation | Load average 22, runs 4 to 6 | Load average 37, runs 2 to 12 | First run (load 37) |
|---|---|---|---|
| `argon2`, no SIMD | 227-234 | 340-369 | 416 |
| `argon2` with `+simd128` | 243-248 | 348-366 | 425 |
| The package: `argon2` at `opt-level = 3`, the rest at `"z"` | 236-237 | 341-367 | 469 |
| `argon2-rust`, explicit SIMD128 | not run | 287-307 | 454 |

The compiler gains nothing from `+simd128`. The explicit kernel is 16% faster, for a second Argon2 library and 26 KB more before
compression; it is the first thing to try if the target must hold on a busy machine. Running the four lanes in parallel needs shared
memory, which only a cross-origin isolated page has. That was not tried.

**The first hash in a worker is about 100 ms slower**, presumably from page faults and the baseline compiler. So `preconnect` also
starts the worker, which hashes 1 MiB twice and touches the profile's memory. With the small hashes alone, the median first login of
five pages went from 514 to 412 ms, but later logins also went from 416 to 357 ms, so the gain is not established.

### The second version

`argon2-and-wasm-size.md` has the change of kernel and of erasure. Old and new builds alternated on eight reserved cores, with a load
average of 47 to 93 on the others. Medians of ten pages in each of three runs, in ms:

| Login | Old | New |
|---|---|---|
| First, after `preconnect` | 454, 446, 457 | 342, 320, 343 |
| First, without `preconnect` | 512, 536, 513 | 402, 406, 457 |
| Later | 382, 399, 402 | 334, 316, 326 |

The longest block was 26 ms in the old build's runs, and 23, 24 and 66 ms in the new one's. A timeline of nine logins showed about 35 ms
outside Argon2id, so nothing else was worth optimizing.

The second row had never been measured, and it is what an application gets by default. `Client.create` now starts the worker, which
brought that row to 356, 359 and 345 (load average 27 to 65; slowest login 487, longest block 46). The cost is 64 MiB for a minute on a
page that never logs in. Three runs that shared their cores with another benchmark had medians of 283 to 362 for these rows, a slowest
login of 528 and a block of 48. `docs/performance.md` has the quietest three runs; the machine was never idle.

**A login in the same instant as `Client.create` still misses the target**, at 400 to 471 ms in nine runs, with blocks of up to 60 ms. It
waits for the worker's start and, presumably, for the page faults of 64 MiB. A password manager that submits at once can cause it, and so
can a login after the idle worker has ended, unless the page calls `preconnect`. Only parallel lanes would close that gap.

## Sealed packets

The driver used to read each request, to block a cancelled write and to call `onReply`. Sealing hides both, so `Platform` has
`admit_write` and `report_reply`.

`preconnect` first became a `<link rel="preconnect">`. Under their test drivers, neither Chromium nor Firefox opened a connection for it.
An `OPTIONS` request needs a preflight, and does not pass the relay's proxy. So it is again a status request, now sealed.

## Cancellation

Dropping the operation's future is the obvious `AbortSignal`, and wrong twice. A correct password whose second round is never sent
counts as a guess for an hour. And a dropped write may still commit, with a recovery code that nobody has seen.

So an abort rejects the call at once, while the future continues for up to 2 s with its write request blocked. Once the write has been
sent, the abort is ignored. A test aborts a password change after each number of replies.

## Certificates in development

A browser does not trust a development cluster's roots. Installing them changes the user's trust store, and a plain HTTP listener in
the node could be turned on in production. Instead `dev --browser-relay` and `demo --web` run a relay on loopback, which reaches the
nodes over pinned TLS. The SDK refuses a relay that is not on loopback, and the relay refuses other sites' pages. The tests also run
Chromium directly against the nodes, over HTTPS and CORS.

## How `demo --web` gets the SDK

| Option | Problem |
|---|---|
| Commit the built module | It goes stale, and nobody can review it |
| Build it in `build.rs` | Every Rust build would need Node.js and the WebAssembly target |
| Embed it if it exists | The binary would depend on the order of two builds |
| Read `sdk/dist` at run time (chosen) | One more command, which the error message names with its full path |

The default path is the source that the binary was built from, which `cargo install --git` keeps. `--sdk` names another copy.

## A check that could not fail

The install test first shared the checkout's target directory to save time. `cargo install --git` finished in 3 s: it compiled nothing,
and moved the checkout's own binary. It now builds in a new directory.
