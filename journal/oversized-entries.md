# Entries whose work outgrows their input

A leader bounds an entry's bytes, and a budget bounds its runs. Two kinds of work escaped both: the [callbacks that an unlock takes](bugs/unlock_runs_all_callbacks.md),
and the [index entries that a write removes](bugs/deleted_index_entries_are_uncounted.md). Either could need gigabytes, on every replica and at each start.

## Removed index entries

| Option | Verdict |
|---|---|
| Delete the entries in later steps, from a copy of the previous row | The copies are as unbounded as the entries. |
| Mark the index, and sweep it later | It reads the whole index, and scans would have to skip entries without a row. |
| Apply an outcome's writes over several entries, under its locks | Backups, feeds and scans would each need to know of half-applied outcomes. |
| Read each previous row in the run | For a remote row that is another attempt, so 7,000 deletions would need 7,000. |
| Charge every write as its worst case | It allows 100 writes to a table with an indexed list, even of new rows. |
| **Exact on the last declared entity, the worst case elsewhere** | Chosen. The last entity is always local, so no result depends on placement, and `sdktest` predicts it. |

A run's limit covers only the indexes of its version. A retired index is only a cache for a rollback, so it is dropped instead of failing a command.

Two cases remain without a bound in the state machine: one entry of a participant can apply many outcomes that each keep the limit, and
it reads the previous rows of all their writes. They take time, and the next section bounds their heap.

## Entries that are already in a log

Whether an entry of protocol 4 completed depended on the machine's memory, so it must give the same result as before. No rule can skip or split it.

| Option | Verdict |
|---|---|
| Checkpoints within an entry | A crash between two leaves a state that no replica can continue. |
| A sorted table for the entry, ingested at its end | A second implementation of reads and scans over unfinished writes. |
| **The row table's chunks in mapped files** | Chosen. Rows are named by chunk and offset, so nothing else changes. |

A table spills once it holds 256 MiB more than the node's row budget. The files have no name. A replay's scratch state does not spill, since it must not reach the disk in the clear.
