# A rotation kept the old keys if `operator.key` was a symbolic link

**Found by** a language model that tested the operators' tools.

**Symptom.** `rotate retire` and `rotate erase` reported the old keys deleted, and the link's target still held them. The new keys were in a regular file,
outside the volume that the administrator had chosen. A linked `keys.backup` was never updated.

**Cause.** Reads followed a link, and an atomic write renamed its file over the link.

**Fix.** Every file of the operator's tools is written beside the link's target and renamed over that. The temporary file is named after the target, so the
next command deletes a leftover without touching other programs' files. Deleting a linked file deletes its target too.

**Cost.** The target's directory must be writable. Keys that an earlier release left behind a former link must be deleted by hand.

**Test.** `rotation_replaces_the_targets_of_links_and_deletes_their_temporary_files`. The reproduction script showed the bug before, and no longer does.
