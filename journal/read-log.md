# The log of reads

**Problem.** One token exported 127,090 claims, and nothing recorded it. A small session read costs a node about 15 µs, so 5% leaves 0.75 µs for its record.

## Where a record goes

Only the last two were built and measured.

| Design | Result |
|---|---|
| An entry in the partition's log | Each read becomes a replicated write, and a restore to an earlier time discards the evidence. |
| A sync of the node's disk before each answer | It survives a crash, but not the disk, so it is neither cheap nor complete. |
| Copies on peers before each answer | Faster than S3, but a second replication protocol, and the loss of all disks still loses records. |
| Memory, then a spool twice a second, then the archive every 10 s | The default |
| The archive before each answer, one write for all waiting reads | The strict setting |

The spool is not encrypted. With the archive's format it would be compressed twice, or make an object of each sync, and a retired key would make it unreadable.
An object's name is its spool file's and its length, because an old disk holds the beginning of a file that the archive already has whole. With one name, that upload would have replaced the longer object.

## What a record says

The partition names the entities that a run has touched, in a field of the response that is no part of any outcome. Resolving the request on the receiving node would miss undeclared reads, callees and index entries.
The home of a query across partitions does not learn what the decider has read locally, and only a replicated outcome could tell it. For the same reason the row count comes from the result, which is also what the caller has received.
So `get_claim` counts its adjustments as rows. A rule that tells such a list from a page would undercount some page.

## Measurements

[Performance](../docs/performance.md#the-log-of-reads) has the rates. The means changed by -1.7% for session reads, +1.5% for strong reads, -4.9% for pages of 10 and -1.1% for pages of 1,000, and runs of one build differ by 5 to 11%.
Nothing in a record's cost explains the pages of 10, and that was not traced.

The profiles are of one node with two partitions and 20,000 members, for 20 s each, on three cores of a busy machine that also ran the client.

| Read | A second | The log's share of the node's CPU |
|---|---|---|
| Session read on a stream | 85,928 | 4.4% |
| Strong read over HTTP | 22,832 | 2.5% |
| Proof | 4,062 | 0.5% |
| Feed page of 1,000 records | 158 | 3.3% |
| Export of 20,000 rows | 3 | 3.8% |

Of the 4.4%, encoding took 1.4, the clock 0.6, compression and the upload 0.6, counting rows 0.6, the mutex 0.5 and the spool 0.15. The 2.26 million records of those runs took 15 MB in 40 objects, and a search of them 0.7 s.

## Not built

- Packing. A node that is read without a pause writes 8,640 objects a day, and a strict one up to 50 a second. A search, a rekey and the scrub take time in proportion.
- An index by entity, and a search through the nodes for an auditor without the archive's keys.
- Signatures. Whoever may delete in the archive can remove records unnoticed.
