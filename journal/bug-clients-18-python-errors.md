# The bindings raised other error types, and an error could not be unpickled

**Found by** a language model that tested clients (clients/18).

**Symptom.** A call during a callback panicked, as under gevent. A lone surrogate gave `UnicodeEncodeError` or `MalformedInputException`. An error
from a `multiprocessing` worker hung its pool.

**Cause.** Callbacks ran inside Tokio's `block_on`. The rest is UniFFI's generated code.

**Fix.** `splitpass-ffi/src/executor.rs` runs callbacks between polls. Another thread would have broken stores that are bound to their thread. The
wheel's `__init__.py` and `bindings/build` amend the generated code.

**Cost.** Both amendments depend on UniFFI's internals, so the bindings' tests must follow each upgrade of it.

**Tests.** Three in `bindings/tests/test_bindings.py`.

**Rerun.** The reproduction no longer shows the bug. The new tests were not run before the fix, and none runs gevent.
