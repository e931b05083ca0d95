# A rollback left the retained logs on the disk

**Found by** the author of the [retained log](../retained-log.md), who documented a manual step. A model tester showed it on real processes.

**How it showed.** After a return to `3cee434d` while a node was absent, the `retained-*` files stayed for as long as that release ran. They can take half of the free space. The next upgrade removed them, and adopted none wrongly.

**Cause.** Earlier releases do not know these files.

**Fix.** While the storage format allows a rollback, each file is unlinked at once and stays open, so it ends with its process.

| Rejected | Reason |
|---|---|
| Remove the files at a clean stop | A rollback often follows a crash. |
| Retain nothing before protocol 5 | A snapshot under load needs the log that follows it. |
| Name them as unused segment files, which `3cee434d` removes | That release would number its own segments after them, and the first release knows no segments. |

**Cost.** Below protocol 5, a restarted node has no retained log, and a node holds at most 4,096 files, or 128 GiB. Either costs a snapshot, as in `3cee434d`.

**Test.** `TestRetainedLogLeavesNoFileWhileARollbackIsPossible` and `TestCloseFreesTheUnlinkedRetainedFiles` in `internal/protocol/storage`.
