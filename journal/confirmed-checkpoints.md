# Checkpoints as immutable files, and a hash of the state

> A design. None of it is built, and only the figures marked as measured were.

## Problem

A backup, a restore, a rebuild and the periodic comparison each read all rows of a group, on every voter, because a replica's rows are trusted only once others
have hashed theirs. That cost grows with all history. It is also the cause of [K19](bugs/K19.md): the proof of a snapshot needs a second replica that is running.

## A hash in every write

The sum of a hash of each key and value does not depend on the order of the writes, so it can be kept incrementally. I built the cheapest form as a prototype: the [row table](row-table.md)
hashes the old and the new value in place, and the segment store hashes what it adds and deletes. **Measured**, in profiles of five nodes with 2 partitions at 5,000/s, µs a claim in those functions and in xxHash:

| Build | Samples |
|---|---|
| Without | 2.4; 2.3 |
| With the hash | 6.3 |

That is about 4 µs, before rollback and the expiry of dedup records, which would have to read each record a week after it was written. It was not kept, and cost is not the main reason.
**Wrong guess:** that this hash removes K19. It shows that a replica's rows are those that it has written. The survivor must also show that another replica had the same hash at the snapshot's
position, which is its last committed entry. It cannot in these cases:

| Case | Why |
|---|---|
| The other replica acknowledged the last entries without executing them | Large entries, trailing followers and the control group execute after the commit. |
| The survivor has restarted | Agreement is known only in memory. |
| The other replica had disagreed, and then stopped | So is disagreement, and a survivor that forgot it would spread a wrong state. |

Sending the state anyway would trade a stall for a wrong answer. The snapshot must instead be of an **earlier** position, whose proof is on disk. The receiver then executes the later entries itself, as the second witness.

## The design

1. **Agreed positions.** A group takes a checkpoint after the first entry whose log time passes a multiple of 10 s, offset by the group's ID. The control group has no load, and takes one after each entry.
   Checkpoints for memory or for the log still happen at any position, and only add to the next agreed one's hash.
2. **The hash is computed by the checkpoint**, on the commit loop. It adds each row that it writes, and subtracts the row's previous version. The table keeps that version's hash from the row's first write after a checkpoint.
   Hot rows are then hashed twice in 10 s, and short-lived ones never. A blind write of a key that passes the filter reads the old value in the background.
   Each run of a segment file stores the sum of its records, so deleting whole runs reads nothing, and a floor inside a run reads that run. A range deletion of other rows scans them.
   From the prototype's share for rows, I expect 1 µs a claim or less.
3. **Confirmation.** Replicas send each other the position and hash. One that a majority contradicts rebuilds, so a lost write is found within 10 s instead of 6 hours. Once a majority agrees, the replica records that durably.
4. **Retention.** A replica keeps its last confirmed checkpoint, and the log after it, until a later one is confirmed. Nothing commits without a majority, so a majority's log grows by only one interval.
   The checkpoint is a Pebble checkpoint of the group's key range, which links its tables, and the marker's list of segment files. Both survive a restart.
5. **A rebuild sends those files.** The receiver verifies their checksums, sums the rows, and compares the sum with the confirmed hash. No other voter reads anything, and none need be running. That removes K19, `comparison_silence.go` and `comparison_deadlock.go`,
   once no release that needs them is supported. The receiver ingests each level's tables in order, from the oldest. Their keys have the sender's generation, so Pebble must rewrite that prefix, or the receiver must adopt the number.
6. **The first hash** of an existing state is one background scan of a snapshot. The changes since then are added to it, so nothing waits, and no entry changes: the hash is not replicated state.

## Backups

| Option | Uploaded for each claim | Verdict |
|---|---|---|
| The tables of the confirmed checkpoint that the last backup lacks | Whatever compaction has rewritten. Claim keys fall all over the range, so a day's compactions rewrite most of a small state. The files also differ between replicas, so a change of the source starts again. | Only as the first, full backup |
| Each checkpoint's own table, kept by a link until it is uploaded | 245 bytes before compression (**measured**), once | **Chosen.** Between two agreed positions the content is the same on every replica, so any of them can continue the chain. |

Segment files are append-only, so a backup uploads the bytes after the last one's length. A manifest lists the files, the position and the hash. A job with its own credentials merges old deltas into a new base and checks
the sum, so nodes neither read nor delete. A restore ingests the base and the deltas on each new node in parallel, and checks the sum. The consistent cut across partitions still needs the entries after each checkpoint, as today.

## No routine step reads old data

| Step | Today | Then |
|---|---|---|
| Start | Verifies every block of Pebble | Verifies in the background, as the segment store does. Every read verifies its block anyway. |
| Key filter | Loaded from all keys after each start; 160 MiB cover 80 million keys | Covers the keys since a cut-off. An older key is ruled out by its table's filter, which the last level must then have, read on demand. This is the least certain part: each new claim ID would cost a read. |
| Periodic comparison | Every voter reads all rows every 6 hours | Each replica sums its own rows at a fixed rate, and compares that with its own confirmed hash. |
| Scrub | A fixed number of keys a second | Unchanged, or removed |
