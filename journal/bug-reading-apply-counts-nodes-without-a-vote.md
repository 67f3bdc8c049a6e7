# `apply` reported a proposal as published that then lost

**Found by** a language model, by reading. A process test confirmed it.

**Symptom.** With two nodes per operator, three owners of partition 0 took one proposal and stopped. `apply` of another printed "Published" and exited with 0. When those nodes returned, the first proposal replaced it.

**Cause.** `apply` counted an operator if all of its reachable nodes had the update. But [only the owners of partition 0 decide](bug-kb09-competing-updates.md) between proposals.

**Fix.** For a proposal, an operator counts only if its owner of partition 0 has it. The same holds when `rotate retire` signs a proposal again. An operator's own updates compete with no proposal, and are counted as before.

**Cost.** While three of those five nodes are unreachable, `apply` fails after 10 s, although the running nodes take the proposal and use it.

**Test.** `apply_fails_while_unreachable_owners_of_partition_0_may_hold_another_proposal` failed before. There is no reproduction script.
