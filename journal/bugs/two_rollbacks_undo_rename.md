# modules/two_rollbacks_undo_rename

**Found by** reading the code, and reproduced in a Go test. Two rollbacks, through a version with both names, undid a rename and so served stale data.

**Cause.** The target was compared with the active version alone. The first rollback only revived a name, and the second only hid one.

**Fix.** The target is also compared with every version that was deployed after it.

**Tests.** `TestTwoRollbacksDoNotUndoARename` in `internal/library/schema`.
