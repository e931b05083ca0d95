# The cursor of operator actions skipped late records

**Found by:** An independent model tester (`access/actions_cursor_skips`).

**How it showed:** An auditor who polled `cluster actions --after` saw 20 to 26 of 30 actions.

**Cause:** Records were ordered by the ID from the action's start, but nodes store them later and in any order.

**Fix:** Under protocol 3 the control group orders records by the index at which it stored them. Earlier records keep their order and come first. A
new cluster's version is only in its configs, so a node logs it in the control group before its first record.

**Test:** `TestActionCursorReachesActionsThatAreStoredLate` in `internal/protocol/control`.
