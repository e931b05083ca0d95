# Change feed

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/change-feed.md` shows describe commit 9f5161b, which was reverted.

## Problem
Results and rows could leave the cluster only through queries. The ledger could not serve them: it holds each entry's inputs, and only
salted digests of its outputs.

## Where the outputs come from

| Option | Verdict |
|---|---|
| Execute the archived entries again when a consumer asks | Not built. Execution needs the state at the cursor, which only a replay from the first entry or from a backup gives. A consumer that is an hour behind would wait for the whole history. |
| A shadow machine for each consumer | Not built. It is another copy of the state, and state that a slow consumer holds. |
| The leader alone records, in memory | Not built. Its successor would lack the changes since the last segment, and a restart applies the log only from the last flush. |
| Every replica stores them beside the ledger | Chosen. Snapshots, backups, restores, the overlay and the archive's epochs then apply unchanged. |

That adds bytes to each command, so recording is a replicated switch that is off by default. It changes between entries, so an entry has all
its records or none. History of protocol 1 needed the refusal of an earlier cursor anyway.

`BenchmarkApply` before and after, and `BenchmarkRecordChanges`, side by side, four runs, for each claim with its payout. All figures on this page are
from a shared 32-core machine with a load average of 40 to 250, so only counts and side-by-side ratios are reliable.

| 8 partitions; 64 partitions | Before | Disabled | Enabled |
|---|---|---|---|
| Bytes written | 1,517; 1,713 | The same | 2,103; 2,365 |
| Writes | 8.80; 10.58 | The same | 8.85; 10.94 |
| Allocations | 6; 7 | The same | The same |
| Log bytes | 328; 398 | The same | The same |
| µs | 27-33; 36-41 | 25-32; 35-45 | 27-34; 37-43 |

In a profile, `ChangeLog` has 1.3% of the apply loop (10 samples). Three five-node clusters side by side, offered 3,000 claims a second for 40 s; the machine
was saturated in the second and third run, and all three clusters fell behind:

| | Disabled | Enabled | With `feed read --follow` |
|---|---|---|---|
| µs a claim | 662, 848, 874 | 682, 887, 960 | 678, 927, 942 |
| Archive, MB | 58, 57, 57 | 85, 85, 87 | 84, 85, 85 |

Wrong guess: that rows, which repeat their keys, would compress to a small part of the archive. They add half.

## Decisions
- **One record for each leaf.** A consumer can then check for gaps itself, and a receipt names its record.
- **Blocks have their own checksum, which enters the output digest.** Storing the preimage of the leaf's change digest would let a reader verify
  against the tree, but adds the seed, effect keys' rows, payloads and, on a decider, other partitions' rows.
- **A cursor is an epoch, a log index and a leaf index.** A leaf index alone is valid again as soon as the new history has grown past it.
  That was not enough: it [needs a term too](adopted-suffix.md).
- **The leader serves.** Only it knows what is released. It needs a ReadIndex round only to report the end or to refuse a cursor; a deposed leader would get both wrong.
- **Pages, not a stream.** A failover is a retry, each page is authorized, and nothing is held for a consumer.
- **Local blocks outlive their segment by one mark.** Otherwise every mark would send a consumer that is a few milliseconds behind to the archive.
- **An export is a storage snapshot.** A scan without one needs no state on the node, but has one position only after the client has merged the feed into it.
  The snapshot's node serves it after a change of leader, and its failure ends the export.
- **Rows of protocol 1 have no checksum,** so a partition that has run it compares its replicas' states before an export. Comparing always would make a
  small export cost as much as a backup. [K13](bugs/K13.md) later accepted that cost.
- **A row's module is the one among the leaf's versions that declares its entity type,** so calls between modules add no bytes for each row. Reference
  tables needed nothing: their master rows are ordinary rows.

## Reading
The conversion's profile is flat: a third is `schema.AppendJSON`, and 8% the check that JSON can hold the value. The Go client was the slower end.

| Change, alone | Gain |
|---|---|
| No check for repeated names; a body buffer of the right size | `feed read` used 1.7-2.0 s of CPU instead of 2.1-2.3 s (three runs) |
| Three pages are decoded while the next is fetched | 61,000-74,000 records a second instead of 44,000-54,000 (four alternating runs) |

## Do the tests find bugs?

| Injected bug | Found by |
|---|---|
| Executed records are served before their release | 9 of 10 simulator seeds |
| A cursor of a discarded epoch is accepted | 1 of 10 seeds at first, because a lost cursor is usually beyond the tree too. The simulator now presents it again at the end: 4 seeds. |
| A segment is read beyond the point where the next epoch took over | None of 10 seeds, nor the first version of the unit test, whose listing put the shorter segment first. The unit test now finds it. |

## Measured cost of the final design

Disabled, the feed adds no bytes or allocations to a command. Enabled, each replica writes 590 more bytes for a claim and its payout, the nodes used 3 to 10% more CPU,
and the archive grows by half.

One consumer of one partition on five nodes, from `go test ./e2e -run '^$' -bench Feed -benchtime 1x`, in three runs. The 32-core machine was shared and
overloaded (load average 40 to 200), which lowers rates and raises CPU times. A claim and its payout are two small records.

| Records or rows a second | HTTP | Go client | Command line | CPU for each, on all nodes |
|---|---|---|---|---|
| Small (1.6 KB of JSON), recent | 32,000-61,000 | 19,000-34,000 | 11,000-20,000 | 23-45 µs |
| Small, archived | 25,000-47,000 | 15,000-37,000 | 6,000-19,000 | 24-62 µs |
| Export of `member/claims` | | 74,000-178,000 | 17,000-105,000 | 5-18 µs |
| Large (96 KB), recent | 290-640 | 260-520 | 180-360 | 2.6-3.5 ms |
| Large, archived | 340-510 | 320-440 | 180-320 | 2.7-3.7 ms |
| Export of large rows | | 390-680 | 270-370 | 2.0-2.9 ms |

The archive was a directory. The TypeScript client read 12,000 to 20,000 small records a second, in a separate run. A node converts one page at a time, for all its consumers.
