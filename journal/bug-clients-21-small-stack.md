# A login on a small stack killed the JVM or Python

**Found by** a language model that tested the clients.

**Symptom.** With a thread stack of 256 KiB, a login ended the process with SIGSEGV.

**Cause.** The bindings run an operation on the caller's stack. Several frames there take 80 to 128 KiB each: the operation's futures, and the
functions that build the vector backends' tables.

**Fix.** With less than 768 KiB left, each poll of an operation runs on a temporary stack from the crate `stacker`. So does the other work that uses
curve arithmetic. Callbacks stay on the thread's own stack.

**Cost.** A mapping of 1.5 MiB per poll on such threads, and one more dependency.

**Test.** `test_calls_work_on_a_thread_with_a_small_stack`, with 128 KiB. It crashed before the fix.

**Rerun.** Python and Java both log in with 256 KiB.

**Wrong guesses.** I first moved only the polls, and the test still crashed: other calls use curve arithmetic too, and each move of a future copies 32 KiB. A helper thread was rejected, because gevent
swaps the caller's stack during a callback, and that thread would borrow from it.
