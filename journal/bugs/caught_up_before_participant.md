# A participant's feed ended before an acknowledged change

**Found by:** An independent model tester (`feed/caught_up_before_participant`).

**How it showed:** For commands over three partitions, with 200 ms between two leaders, `is_caught_up` preceded the participant's record 20 times of
20.

**Cause:** The home acknowledges on its own share of the outcome. The participant compared only tree sizes, and ignored its holds. `from=end` and
exports did the same.

**Fix:** All three wait until the holds of other homes' commands that the request has found have ended, and the entries that ended them are released.
Later holds do not count, so load cannot starve a request. The script now misses 0 of 40.

The cost is availability: while such a transaction waits for a partition that is down, these requests are `unavailable`. Existing records are still
returned.

**Test:** `TestParticipantsFeedEndsAfterItsShareOfAnAcknowledgedCommand` in `internal/protocol/partition`, for a delayed outcome and for one that is executed
but not committed.
