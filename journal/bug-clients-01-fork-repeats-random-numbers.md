# Forked Python workers drew the same secrets

**Found by** a language model that tested the clients.

**How it showed.** A parent process created a `Verifier` and then forked. Two workers, each with new objects, gave two users one recovery
code, and issued one challenge. The second worker accepted a used login of an old password.

**Cause.** `NativePlatform::fill_random` used `rand::rng()`, a thread-local generator whose state a fork copies. Nodes, the relay, the
import and the operator's commands used it too, and a clone of a running machine copies it in the same way.

**Fix.** Every key, nonce, code and session ID now comes from the operating system (`SysRng`). `rand::rng()` remains for jitter, load
balancing, file names and the test tools. The verifier also issues no challenge whose `add` its store refuses.

**Cost.** One `getrandom` call for each draw, also in a node's login path. It was not measured.

**Test.** `test_forked_processes_draw_different_secrets` in `bindings/tests/test_bindings.py` fails with the earlier wheel. The
reproduction no longer shows the bug. No test clones a machine. `challenge_that_the_store_refuses_is_not_issued` was not run
before its fix.
