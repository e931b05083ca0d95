# Snapshots while a voter is dead

## Problem

Two of five replicas lagged past compaction, a third died, and the two returned. Their snapshots needed three equal digests, and the quorum
needed the snapshots, so four running nodes committed nothing until `--accept-data-loss`.

## Options

| Option | Verdict |
|---|---|
| Send on the leader's digest alone | A diverged leader would copy itself into a majority. |
| Two equal digests at once | Ignores a third voter that is only slower, and might contradict both. |
| Two equal digests, no dissent, and 5 s of silence from the rest | Chosen. A wrong state then needs two replicas that diverged alike and an absent third, which is a majority. |

The 5 s are not tuned. They exceed the 2 s after which a report counts as late, and run while the snapshot is read and sent. A replica
that is hashing or lagging answers each request, and so is never silent. Backups can wait, and still need a majority.

## A dissent that outlived its replica

Seed 802385 at `94aa0f0`, one of 6,000, stopped a partition for good. Two replicas needed snapshots, and a third had diverged and dissented in their
comparisons. The output digests then outvoted it, so it left the group to be rebuilt. Its admission could not commit without the receivers, and its old
digest still counted it as a working witness, so the leader looked for no remedy.

Forgetting the dissent would be wrong, because a correct replica also leaves the group when its machine reboots. The dissent therefore stands, and the
dissenter counts as a restarted node whose admission cannot commit. The existing remedy, a cold start, ended the outage after 6.5 s.
