# Packing old segments

## Problem

64 partitions left a billion objects a year, and still 170 million with the [longer interval](archive-requests.md). Each costs a request in every rekey, full repair and new location. The goal was a million.
Nodes must not be able to delete, and every reader must go on while objects disappear from three locations, one after another.

## The pack

| Option | Verdict |
|---|---|
| Merge segments into larger ones | Rejected. A backup's end, a fence's observation and a writer's predecessor each name a segment's exact end. |
| One pack for each directory of 4,096 leaves | Rejected: over a million a year at 12 million claims a day. |
| One pack for each day | Rejected. A proof knows a leaf's index, not its day. |
| A manifest of each partition's packs | Rejected. It would be rewritten, and no backend has conditional writes. |
| The segments' blocks unchanged, for 16 directories, under a name with their digest | Chosen. Two packers, or a packer and a rolled-back location, cannot give one name two contents. |

Above the listing, no rule knows of packs. At two leaves a claim, 4.4 billion claims are 135,000 spans a year, each with one pack or, beyond 64 MiB, two (computed). A span that still grows is packed
once it has 4,096 segments, since with 1,024 partitions the open spans would otherwise hold millions of objects.

## The order

1. The packer decodes its pack, writes it to every location, reads each copy back, and finds the members unchanged. Only then does it delete. With a quorum, the third location could end with neither, and a comparison of new objects would never notice.
2. A reader lists a directory, and then the packs. If a read of a segment fails, even between two of its blocks, it looks for the pack.
3. The repair does the same, and copies no segment that a pack has. It deletes none: the next run of the packer does, after it has completed that pack.

Step 2 met an older rule. A restore fails if a name that only one location has shown disappears, and a packer causes exactly that in the middle of each deletion. Such a name now counts as present if a pack has it.

The tests crash the packer after each write and deletion, with each location then down, empty or rolled back. They also pack before each single request of the readers, and of a location that joins.
Five mutations fail them: no look-up after a failed read, packs listed first, the older rule unchanged, a repair that copies packed segments, and one that copies no pack.

## Results

| One partition, 7,200 segments, 403,000 leaves; simulated clock, 25 ms a request | Loose | Packed |
|---|---|---|
| Objects | 7,200 | 6 packs, and the 178 newest segments |
| Requests to read all entries | 7,600 | 750 |
| Requests and round trips for a proof | 18; 5 | 13; 6 |

Packing those took 15 s of simulated time. A packed directory takes three requests instead of one, so a proof now lists its directories at once.
On real processes with three locations, `archive pack --all` ran every 4 s beside 2,000 claims a second and a replay. All checks passed, as did a repair, a replay from a backup and a restore from two locations afterwards.

Wrong guess: that compressing small segments together would save much. 248 segments at 20 claims a second shrank by 240 KB, about 1 KB each.

## A replay from a backup

No leaf binds a partition's whole state, so the archive cannot vouch for a backup's rows; the backup's hashes do. The replay reads from the last entry that the backup counts as archived, not from the backup's own position.
That compares the backup's tree with the archive even if no later entry exists. A backup's name does not say whether a restore has discarded it, nor exactly when each partition's state was taken, so up to three are tried.
