# A lost deployment stayed open for a version that drops the parent of its required name

**Found by** a model tester, by reading. Another showed it on real processes.

**Cause.** `FindMissingName` looked only for the name itself in `Module.Dropped`. The check of a rollback walks the requiring manifest, which a lost decision lacks.

**Fix.** The parents follow from the name's text. `TestParentNameReversesTheListOfStoredNames` compares that derivation with the tree, and `TestVersionThatDropsTheParentLacksNoRequiredName` was the expected failure.

The same function decided which held intents may be resent after a lost payment. That guard must not become looser, so it now counts only the names that a version declares.
