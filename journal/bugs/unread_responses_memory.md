# Unread responses stayed in memory without a bound

**Found by:** An independent model tester (`storage/unread_responses_memory`).

**How it showed:** 400 queries whose 8 MB answers were not read left a node with 3,888 MiB.

**Cause:** A request was charged only for its body, and an HTTP/1.1 write had no deadline.

**Fix:** A large response is charged before it is written, and refused beyond half of the node's limit; for a command that is `outcome_unknown`. Its
size is known only once it exists, so at most four large results are converted at once. Each 64 KiB must be read within a minute. The script now ends
with 634 MiB.

**Test:** `TestUnreadResponsesAreChargedAndHaveADeadline` in `internal/process/server`.
