# A revoked token's streams kept their slots

**Found by:** An independent model tester (`access/revoked_token_streams`).

**How it showed:** 4,096 idle streams of a revoked token stayed open, so no Go client could use the node.

**Cause:** The token was checked only when a batch arrived, and then only its requests were refused.

**Fix:** Each heartbeat checks the token. The stream ends 5 s after it has become invalid, so that requests in flight still get a definite refusal.

**Test:** `TestRevocationEndsAnIdleStream` in `internal/process/server`.
