# A restore refuses an intact incremental backup

`changes_miss_stream_records`. **Fixed.** **Found by:** The simulator, in seed 14007191 of `4b6160ad`.

**Symptom.** A restore on the nodes failed with `invalid snapshot chunk: the state at index 1074 has hash ..., expected ...`. The restore of the same chain on one store had succeeded, so the backup was intact.

**Cause.** A snapshot begins a checkpoint only if there are dirty rows, or if the position has moved. Ledger records, dedup records and pending intents go to the segment store and are no dirty rows,
and a `ChangeLoader` keeps the position until it has compared the hash. So if the changes after the load's last checkpoint had only such records, the hash was that of the checkpoint. A replica is not affected, since each entry moves its position.
The hash was compared before the state was used, so no restore has produced wrong rows.

**Fix.** `State.FinishEntry` notes that an entry has written, and the next checkpoint clears that. Snapshots, `Flush` and `Close` all use that one condition. Backups that were refused restore unchanged.

**Test.** `TestChangesOfOnlyStreamsReachTheHash` failed with the same error without the fix. With only this fix on `4b6160ad`, the seed passes. It was not seen on real processes. With the fix, chains of 80 and 86 backups restored on three nodes, through up to ten kills each.

**Cost.** At most one more checkpoint for each group and incremental backup of a restore.
