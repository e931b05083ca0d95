# One service got every large response refused

**Found by** a model tester.

**How it showed.** With 300 stalled uploads of one `submit` token, an operator's `token list` of 220 tokens ended as `overloaded`, and `token revoke` could not pause that token's jobs.

**Cause.** A response above 32 KiB needed its caller's share of half the budget, judged against the use of the whole node. One service may hold more than that half.

**Fix.** A response needs its caller's share of the whole budget, and the half bounds only what that caller holds. Unread responses of several callers can now fill more than half, as their bodies can.

**Test.** `TestCallersUnfinishedBodiesLeaveMemoryForLargeResponses` in `internal/process/server`.
