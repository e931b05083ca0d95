# A checked dependent of a reused ID inherits the mark of the earlier row

`reused_id_inherits_dependent_mark`. **Found by** the model that wrote checked expiry, and shown by a model tester on real processes. **Open.**

**How it shows.** A claim expires, and its open appeal is kept. The ID is reused, and a new appeal overwrites the row. Once that is closed, the next pass deletes it, although its claim is above the floor.

**Cause.** The mark of a checked dependent survives a write, because an update must not keep the row for good. A write does not show whether it is an update.

**A fix** would store the owner's key in the mark, and ask the owner's partition again before it deletes a row that has been written. That is a further kind of round.

**Test.** `TestCheckedDependentOfAReusedIDLastsAsLongAsItsNewOwner` in `internal/core`.
