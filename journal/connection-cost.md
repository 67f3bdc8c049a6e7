# The cost of a new connection

## Problem

Real clients connect anew for each login. TCP, TLS and HTTP then cost a node several times its login cryptography (about 35 us with
IFMA).

## Transport prototype

A throwaway single-threaded server answered two 250-byte requests per connection on loopback, with no login logic. The figures are
its CPU per login in microseconds, three runs each, on a shared AMD EPYC machine. Differences under about 30 us are noise.

| Variant | Runs | Decision |
|---|---|---|
| rustls defaults (two session tickets, SHA-384), X25519, P-256 certificate, hyper | 313, 318, 338 | |
| No tickets | 207, 239, 305 | Shipped: a login is too rare to resume |
| And AES-128 with SHA-256. **The rows below change this one.** | 248, 254, 269 | Shipped in the native client; no gain is visible |
| P-256 key exchange | 276, 284, 284 | Accepted if the client prefers it |
| X25519MLKEM768 | 250, 271, 309 | Accepted if the client prefers it, as browsers do |
| Ed25519 certificate | 225, 258, 265 | No: browsers reject it, and a second certificate would save about 8 us by the primitives' times |
| httparse instead of hyper | 214, 243, 245 | Shipped |
| Delayed acknowledgements on the client | 183, 231, 254 | Shipped |
| Delayed acknowledgements on the server | 244, 263, 278 | Shipped for its fewer packets; no gain on loopback |
| `TCP_DEFER_ACCEPT` | 248, 258, 296 | Shipped for [cheap refusals](overload-control.md); no gain here |
| The client closes with a reset | 187, 241, 248 | Shipped |
| Ed25519, httparse and the four socket options together | 173, 202, 206 | |
| QUIC (quinn, bare streams, so a lower bound for HTTP/3) | 339, 407, 484 | No |

On reused connections: hyper 33, 37, 42; httparse 34, 37, 38; QUIC 47, 57, 73.

**HTTP/3** would save a client one round trip, but costs the node 1.6 times as much per login, and connections are already the
largest cost. It does not ship.

**httparse** gains little CPU. It ships because the node must answer every malformed or slow request with a typed reply and CORS
headers, and must finish a `KE3` whose client has left. With hyper, the first was impossible for errors in the head, and the second
needed a wrapper that hid the end of the stream. Commit `480b6c7` has the hyper version.

## Changes in the node

In the best prototype, X25519 was 24% of the CPU, the certificate's signature 6%, SHA-256 and HMAC about 7%, and the kernel 41%.

The five nodes of one cluster ran five variants under the same load, so that all shared the machine's noise. Figures are CPU per
login in microseconds, with and without the change.

| Change | With | Without | Conditions |
|---|---|---|---|
| X25519 of concurrent handshakes in one IFMA batch | 351, 341, 377, 334 | 380, 364, 402, 369 | Worker thread, 1,500 to 2,000/s, shared machine |
| The same at 500/s, where a batch holds one job | 725 | 733 | Worker thread, shared machine |
| HKDF on RustCrypto's HMAC | 648, 661, 667, 665, 712, 733 | 655, 690, 662, 676, 742, 749 | Process, 1,300/s, idle machine without IFMA |

rustls computes the key exchange synchronously and does not expose the client's key share. The node therefore finds the share in the
raw `ClientHello`, awaits the batch, and hands the result to rustls through a thread-local slot. rustls uses it only if the share that
it parsed is the same, so a wrong match costs time and nothing else.

## Not tried

- Batching the X25519 half of the hybrid exchange. Browsers therefore get no gain from the batch.
- Batching the certificate's ECDSA signature, which needs a P-256 SIMD back end.
- io_uring. System call entry was about 1% of the profile; the kernel's share is TCP processing and wake-ups.
