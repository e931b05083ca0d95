# A checked dependent of a reused ID inherits the mark of the earlier row

`reused_id_inherits_dependent_mark`. **Found by** the model that wrote checked expiry, and shown by a model tester on real processes.

**How it showed.** A claim expires, and its open appeal is kept. The ID is reused, and a new appeal overwrites the row. Once that is closed, the next pass deletes it, although its claim is above the floor.

**Cause.** The mark of a checked dependent survives a write, because an update must not keep the row for good. A write does not show whether it is an update.

**First fix.** The mark has the key of the last deleted owner, and counts the row's writes. Once the handler permits the deletion of a written dependent, its partition asks the owner's whether that key has a row,
or its entity a lock. The answer deletes the row only if it has not been written since. That costs two messages for each such step and peer. `sdktest` has the same rule.
A new owner that a later command creates cannot be foreseen: until then, the write is an update. It missed [an owner with another key](other_owner_inherits_dependent_mark.md), whose fix replaces it: a write now removes the mark.

**Not enough alone.** Keeping a written dependent for one more retention needs no message, but a closed appeal would stay for 400 days, and one whose new owner is kept would still go first.

**Tests.** `TestCheckedDependentOfAReusedIDLastsAsLongAsItsNewOwner` in `internal/core`,
and `TestHarnessKeepsAWrittenDependentOfANewOwner` in `sdk/sdktest`.
