# recovery/opposite_transfers_livelock

**Found by** an independent model tester. Eight clients that paid in both directions between two accounts got 8 receipts in 20 s, against 240 in one direction.

**Cause.** Nothing ordered two attempts. Each home locked its account again as soon as an attempt ended, so both always met a lock.

**Fix** (protocol 3, `internal/core/waiters.go`). Wait-die: an attempt that meets a younger one's lock waits, and any other ends.
A waiter is the channel message itself, stored and later applied again by the same function. It thus repeats the checks of the fence, the
session and the entry's budget, and the other partitions see only a slow message. An attempt from protocol 2 has no priority: it neither waits nor is waited for.

- No waiter resumes between a cold start and the comparison of the channels, since lost history may have passed it on.
- A wait ends when the lock is 1 s old, or a dead partition would strand locks transitively. An idle leader proposes an entry for that.
- A waiter also ends when an older attempt takes its lock. The first design resumed only on an unlock, which lets a younger attempt wait for an older one; writing the model showed that.
- A waiter would make its route look stalled after 250 ms, so an attempt that a later one has overtaken no longer counts.

Two alternatives were not built. Wound-wait cannot abort a holder, whose decider may have committed. A longer backoff gives no order, so sends and long transactions still starve.

**Cost.** 31 bytes in each prepare and hold. A waiter keeps its own locks, and a route without other traffic can refuse new requests meanwhile. Throughput without contention was not measured.

**Tests.** `TestOlderOfTwoOppositeTransfersCommits` in `internal/core` and `TestEveryClientProgressesUnderContention` in `internal/protocol/partition`
(0 receipts before, 753 after) failed before the fix. The script passes with 205 receipts, against 247 in one direction.
`models/transaction.pml` passes with waiters and a lost log suffix, and fails without the wait, its order or the second check of the fence.
550 new simulator seeds passed; the first 40 stored 4,482 waiters.
