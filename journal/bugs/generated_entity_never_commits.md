# A command that created an entity under `ctx.NewID` never committed

`modules/generated_entity_never_commits`. Found by: an independent model tester.

**How it showed.** With the entity on another partition, 8 of 8 commands ended as 504.

**Cause.** A regression of [the fix for stale times](stale_time_after_restart.md). It fetched up to two ranges for each table of each entity, and each run named a new entity.

**Fix.** The ranges of an attempt may add only one entity to those of its other reads. One, rather than none, keeps the current time for an ID that changes once, such as a date.

**Cost.** Such a command takes one needless restart, before its run is scheduled.

**Test.** `TestCommandThatNamesARemoteEntityAfterTheTimeCommits` fails without the fix. The script now has 8 of 8 receipts.
