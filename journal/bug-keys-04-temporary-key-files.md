# A killed command left keys in temporary files

**Found by** a language model that tested key rotation and settings (keys/04).

**Symptom.** After a killed `rotate prepare`, a file `.tmpXXXXXX` held the keys that `retire` and `erase` reported as deleted.

**Cause.** Atomic writes use random names, and nothing removed their leftovers. `pending.key` outlived a killed `setup finish` in the same way.

**Fix.** Every command deletes such files in the operator's and the nodes' directories when it takes the directory's lock, those of earlier releases too.
`retire` and `erase` delete `pending.key`. `renew-certificates` and `add-node` now write under that lock, so they cannot put back keys that a
simultaneous `retire` has deleted.

**Cost.** None.

**Test.** `no_copy_of_a_retired_key_survives_an_interrupted_command` failed before the fix. The reproduction no longer shows the bug. The race with
`renew-certificates` was only read, and has no test.
