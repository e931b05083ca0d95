# Unfinished headers counted toward no limit

**Found by:** An independent model tester (`access/header_memory`).

**How it showed:** 500 connections without a token, each with 120 KB of short headers, added 0.9 to 2.3 GiB to a node.

**Cause:** Only each connection was bounded, and a parsed header takes many times its size.

**Fix:** The listener counts the bytes that precede each request's authentication, and closes the oldest connections beyond a budget. Small headers
and those of known clients have their own budgets. Closing the newest instead would let 16 idle connections lock out every peer with a long
certificate chain.

The script reads its baseline before the node has populated its huge pages, so it often counts about 320 MiB of those, and can still exceed its limit.
With the baseline read 5 s later, the node grew by 909 MiB before the fix, by 7, 53 and 136 MiB after it, and by 175 MiB with 3,000 connections.

**Test:** `TestLargeUnfinishedHeadersCloseOnlyTheOldestOfTheirKind` in `internal/connlimit`.
