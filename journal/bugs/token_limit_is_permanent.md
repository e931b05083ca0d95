# Revoked tokens used up the limit for good

**Found by:** An independent model tester (`contracts/token_limit_is_permanent`).

**How it showed:** After 4,096 tokens had been created and revoked, `token create` and `token rotate` answered `too_large`.

**Cause:** The limit counted every token, and none is ever deleted, because an old disk would make it valid again.

**Fix:** It counts valid tokens, and both commands of the script now succeed. All tokens together are bounded by 12 MiB, since every catalog carries
them. A cluster near that bound was not tried.

**Test:** `TestOnlyValidTokensCountTowardTheLimit` in `internal/protocol/control`.
