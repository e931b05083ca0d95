# Unfinished headers counted toward no limit

**Found by:** An independent model tester (`access/header_memory`).

**How it showed:** 500 connections without a token, each with 120 KB of short headers, added 0.9 to 2.3 GiB to a node.

**Cause:** Only each connection was bounded, and a parsed header takes many times its size.

**Fix:** The listener counts the bytes that precede each request's authentication, and closes the oldest connections beyond a budget. Small headers
and those of known clients have their own budgets. Closing the newest instead would let 16 idle connections lock out every peer with a long
certificate chain.

The script then still failed now and then, with up to 1,561 MiB. A first guess, that its baseline preceded the huge pages, explained only 384 of those. The cause was a second
bug: while a starting node populated its huge pages, their reserve of 1,280 MiB counted as live, so it collected no garbage. The reserve is now freed first.
Six runs on a loaded machine then added 62 to 467 MiB, the huge pages included. In its first seconds a node can now take the page faults on any goroutine.

**Test:** `TestLargeUnfinishedHeadersCloseOnlyTheOldestOfTheirKind` in `internal/process/connlimit`, and `TestHugeHeapDoesNotPostponeCollections` in `internal/process/daemon`.
