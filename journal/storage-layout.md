# Storage layout

## Problem

A node hosts up to hundreds of Raft groups on one disk. Each command needs a sync, about six
reads and about eight writes on five replicas, within a budget of 160 µs of CPU for everything.
Damage must be told apart from a torn write, since a damaged replica must never lead.

All figures come from one shared 32-core AMD EPYC VM whose load average moved between 7 and 26.
The same code measured 17 and 22 µs minutes apart, so variants ran side by side, and only figures
within one table compare. They are single runs unless a range is given.

## Log

One log for all groups, with one frame a sync. Only the last frame can then be torn, and a
valid frame header after an invalid frame proves corruption. A random salt for each segment makes
that search safe in reused files. A manifest would have added syncs to each rotation; instead a
frame names the oldest required segment and the last frame of a segment is flagged, which
detects missing segments at both ends.

With 64 groups, 32 appends share a sync, and an append costs 9 to 11 µs of CPU, against 117 to
124 µs alone.

**Wrong guess:** that at most one unused segment can follow the tail. Appends move to the next
segment in memory before the frames are written, so a slow disk leaves several. Open reported that
healthy log as corrupt. The model test passed 100 cases of 30 steps, and found it with 60 steps.

**Not built:** direct I/O. A script that writes 4 KB to a zero-filled file used 48 to 72 µs of
CPU with `pwrite` and `fdatasync`, and 31 to 40 µs with `O_DIRECT|O_DSYNC` (three runs each). It
needs block-aligned frames and a fallback for file systems that refuse it.

## State

`BenchmarkClaim`, CPU a claim, 3 million claims. Each row that begins with "..." is the third row
with that one change.

| Change | µs |
|---|---|
| First version | 30.4 |
| Cache sized for all memtables | 25.0 |
| That, and an open-addressing table in place of a Go map for dirty rows | 24.5 |
| ... with 16 KiB blocks (kept) | 22.5 |
| ... with L0 compaction at 24 sublevels, not 8 (not kept: it defers work and lengthens reads) | 22.2 |
| ... without compression | 26.3 |
| ... with 2 MiB tables, not 16 MiB | 27.2 |
| ... without value separation (kept) | 24.9 |

Pebble charges its memtables to the block cache. In the first version they took all of it, and
a read that reached Pebble cost about 100 µs, over half of it in reading filter blocks again.
The gain of the hash table is within the noise.

The key filter is the largest gain. Three reads of a claim look for keys that are new, and
Pebble searches every level for each. With 1 million claims:

| | µs | Pebble reads a claim |
|---|---|---|
| Filter that always answers "maybe" | 56.8 | 3.40 |
| Filter | 17.0 | 0.17 |

Smaller dirty buffers might have fitted the CPU caches, but they merge fewer writes: 17.3 µs
with 8 MiB, 19.9 with 2 MiB, 23.6 with 512 KiB.

**Failed:** sorting a batch by 7-byte integer digits in place of `bytes.Compare`. It took 22.5
to 23.0 µs against 21.9 to 22.4 (three runs each), and was not kept.

**Failed:** value separation for ledger bodies. It saved 3% at 9 million claims (26.6 against
27.4 µs). But the test that removes each file in turn made Pebble 2.1.7 panic: for a blob file that
is missing or cannot be parsed, it passes nil metadata to its corruption reporter. Compactions open
blob files the same way, where no caller can recover. Ledger bodies therefore go through ordinary
compactions, at a cost that was not measured beyond 9 million claims.

What remains, in the 17.3 µs run: reads 20%, compaction 18%, flushes 13%, sorting and inserting
batches 11%, writes to the dirty buffer 10%. That is far above the 3 µs of ordered, batched writes
without reads. Two of a claim's new keys (claim row, effect key) are scattered by entity, so every
flush overlaps the whole state. The next step would be to keep the ledger, about a third of the bytes,
in append-only files outside the LSM tree.

## Tests

The model test runs the same operations and crashes on the simulated disk and on real files with
Pebble; on real files a crash loses queued frames and memtables but tears nothing. Six deliberate
bugs each failed the suite: a sync that does nothing, a callback before the sync, compaction past
the durable state, a stale checkpoint, no cache invalidation on a range deletion, and a scan that
skips the frozen buffer.

## Two torn writes made one frame

Simulator seed 200603 at `cb378fa` restarted a node twice in a few milliseconds with power loss. The first start dropped a torn
frame that ended its segment, and removed the prepared successor. A second torn write at the same offset then completed the old
frame, and the next start reported a missing successor as corruption. No data was lost, but the node would have rebuilt for no
reason. Opening now zeroes the header after the last valid frame; the same schedule then passes.
