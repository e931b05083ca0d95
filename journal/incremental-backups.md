# Incremental backups that the nodes write

## Problem

Every backup was a full one. It passed through the machine that ran the command, at a measured 77 MB/s, and every replica read its whole state to confirm it.
Nivara adds 480 GB a year. A cluster that can read or delete its backups also cannot protect them from whoever takes it over.

## What an increment holds

These were decided by reasoning.

| Option | Verdict |
|---|---|
| Chunks at content-defined boundaries, stored once | It reads every row. Claim keys fall all over the range, so a day's claims change every chunk. |
| Only the archive | A restore would execute a week of history. |
| The changes that [checkpoints record](confirmed-checkpoints.md) | **Chosen.** They are the same on every replica, and the state hash checks their result. |

The changes repeat a row for each checkpoint that writes it, and include the ledger that was not archived yet. Merging them on the node would save bytes, but needs memory or a sort on disk.

## Who remembers the chain

| Option | Verdict |
|---|---|
| The last manifest | The nodes would need the right to read. |
| The control group | A new kind of entry, and a record that a restore must remove. |
| Each node's own store, with the cluster's ID and the location | **Chosen.** Any version of the record is correct: an old one gives an earlier parent, and none gives a full backup. |

A job that merges increments into a new full backup was planned. A weekly full backup by the nodes needs no such job, and is independent of every earlier object.

The command and the nodes run the same `Create`. Only the destination of a part differs, so `backup create --url` still needs no credentials on the nodes.

## Wrong guesses

- **The backup that ends last is the one to continue.** An operator's `--full`, meant to replace a damaged chain, could be overwritten by a slower scheduled backup of that chain. Nodes now keep the one that began last.
- **Retention only needs the newest backup.** If that came from `backup create --url`, pruning deleted the chain that nodes without a listing go on extending.
- **A restored cluster should always continue the schedule.** One with a new archive may be a copy beside the original, and its backups would then be the newest.

## Measurements

Elapsed times on 4 cores of a busy machine: one idle node, 8 partitions, a directory, and no rate limit.

| Backup | MiB before compression | Runs, s |
|---|---|---|
| Full, through the command | 571 | 3.0, 3.3 |
| Full, by the node | 571 | 3.2, 3.6 |
| Incremental, after 256,000 more claims and 110,000 registrations | 238 | 1.1 |
| Incremental, without a change | 0.0 | 0.05 |

One node therefore writes 165 to 185 MB/s, and **is no faster than the command was with one node**. The gains are that nodes add up, and that an increment does not depend on old rows.
A node reads its exports on one loop. The default limit is 100 MiB/s, so I left that.

An increment has under 1,000 bytes a claim, and a full backup about 560.
