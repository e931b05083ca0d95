# A session token and a cursor from lost history were accepted

An independent model tester found it at `fc25118`, with `contracts/lost_position_is_accepted`, after the simulator had shown it.
After a rollback of all disks, both got 200 instead of 409.

## Cause

A position was an epoch and an index. A cold start from old disks can adopt a deposed leader's entries at the indexes where its successor had committed others.

## Fix

The fix of the reverted commit `9f5161b` is ported, for protocol 3. The leader writes its term into each entry, the state keeps each term's last index, and
tokens and cursors carry the term. [adopted-suffix.md](../adopted-suffix.md) has the rejected options.

## Cost

A token grows by about 4 bytes a partition, and its limit to 80 KiB. Each election adds a row. A position that was issued before protocol 3 has no term, and is still checked by its index alone.

## Test

`TestSessionIsLostIfAColdStartAdoptsAnotherEntryAtItsIndex` and `TestCursorIsRefusedIfAColdStartAdoptsAnotherEntryAtItsIndex` fail without the fix. The script now gets 409 twice.
