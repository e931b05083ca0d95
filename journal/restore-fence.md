# Fencing a restore's predecessors, and halting on old disks

**Problem.** Output commit pays only what the archive holds. That helps only if every successor of a history reads all of it. Three did not:
a restore beside an original that still archived, a cold start from old disks, and a reader of an epoch that had archived only part of its parent's unmarked entries again.

## Restores

| Option | Result |
|---|---|
| Conditional create of the next segment | Rejected: not every store honours the condition, and a retry cannot tell a seal from its own write. |
| List the markers before each write | Rejected: a delayed write arrives after the restore has read. |
| Write, then list, on both sides | Chosen. It costs one listing for each segment, and needs list-after-write consistency, which a first start probes once. |

The restore lists names before it reads, so a change during the restore also makes it stale, even if the cut happens to include it.

Random bits in the cluster ID were the first plan. Older builds must parse that ID as a time to notice that they are superseded, and jitter within the time gives only about 20 bits.
The nonce is therefore a separate object, claimed by writing and then listing. Two exactly simultaneous claimants may both exit.

## Cold starts

A logged halt would work only under protocol 4, and old disks may be from before the upgrade. Every replica therefore compares by itself, and the acceptance is an object in the archive.
That also gives a later restore the hold's cause when its cut ends before any entry that could have logged it.

Comparing indexes is not enough: an old disk can hold uncommitted entries at archived indexes. The last archived entry is compared byte for byte.

| Requests before the check | Result |
|---|---|
| Serve at once | Rejected: two histories then hold acknowledged commands, and either remedy loses some. A peer that logs the new epoch also loses its later entries in a restore. |
| Wait until the check passes | Rejected at first, since a cold start in an archive outage is then a full outage. [Chosen later](bugs/old_disks_serve_while_archive_unreadable.md). |
| Wait for the first answer or error, for at most 5 s | Chosen at first. Segments also wait for a second comparison after the old send lease. |

With that, old disks together with an unreadable archive, or with a segment that arrived between the two comparisons, acknowledged commands before the halt.

## Not done

After a cold start, the search for discarded epochs reads every lineage, so lineages must stay out of cold storage. One probe cannot prove that listings are always consistent.
