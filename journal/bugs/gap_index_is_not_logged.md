# A cold start never logs the index that `accept-gap` needs

`gap_index_is_not_logged`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** The archive was unreachable at a cold start, and came back without its last segments. Payouts waited for `archive accept-gap`, whose arguments no log line gave.

**Cause.** The comparison with the archive logged only its first error.

**Fix.** It also logs the first gap.

**Test.** `TestColdStartLogsTheIndexOfAGapThatFollowsAnOutage` in `internal/protocol/partition` fails without the fix.
