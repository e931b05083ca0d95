# An archive in three locations

## Problem

Replication survived the loss of a region, but payouts did not: output commit waits for the archive, which had one location. Its rollback was also the one
known way to pay twice.

## Where the quorum lives

| Option | Verdict |
|---|---|
| A `blobstore.Backend` that fans out bytes | Rejected. A repeated write encrypts anew, so two ranges of one object must come from one location, and only the layer above can tell a damaged copy. |
| Three `ledger.Archive` values, merged by each caller | Rejected. Each of some thirty readers would need its own rule for the union. |
| `quorumstore`, with the methods of `blobstore.Store` | Chosen. The ledger changed in two places: a lineage is the copy that reaches furthest, and flat listings complete partial writes. |

An archive of one location goes through the same code. It pays one more listing for each segment and each lease, and in return notices when it has become one of three.

## Reads

A majority is not enough: a write in A and B, with A rolled back, is missing from A and C. So a listing waits for every location. Waiting 2 s for each of a segment's
calls would stall it, so the budget belongs to the whole session, and a location that exhausts it is omitted until a probe succeeds. The first plan was to charge every
millisecond of lag to that budget. A restore's listing of 64 partitions would then have dropped a healthy location 65 ms away, in the very read that needs the union, so 300 ms of each call are free.

Writes wait for the third location in the same way. Finishing them in the background would be faster by the difference of two latencies, but would hold a segment for each call to a location that hangs.

With three nodes, one directory and two SeaweedFS prefixes behind proxies, on four busy cores, a payout took 4.3 to 5.4 s from its submission when a bucket had just gone silent, and 2.2 to 2.6 s afterwards
(`TestPayoutsAndProofsContinueWhileABucketIsSilent`, two runs with two faults each). The longer times are from the second fault, which began as the first ended.

**A partial write can disappear again,** which one location never did. A restored node that lists its marker does not write it, so a marker that a crashed
peer left in one location would have fenced nothing. Listings of such records now copy them to a majority first. Segments need no such step: nothing is published on a listing.

## Members

| Option | Verdict |
|---|---|
| The config's list | Rejected. A restore that is given one of three locations would take it for the archive. |
| A record in the control group | Rejected. A restore has no control group, and a restored cluster and its original have different ones. |
| URLs recorded in the archive | Rejected. Mount paths differ between machines, and an empty mount point has the right URL. |
| A random ID in each location, and sets of IDs with joint quorums | Chosen. |

Giving an emptied location its old ID looked simpler. But one node's empty mount point and the real location would then both answer for that member (`reuses_id` in the model).
Refilling is therefore a change of members, the same one as growing from one location to three, and as founding a cluster with three.

The records are names of empty objects, so they need no key and no conditional write. Reading them after every call would double the requests, so a session reads them once, at its end.

## Repair

| Option | Verdict |
|---|---|
| Queue the writes that a location has missed | Rejected. The queue dies with its process, and shows no rollback. |
| Compare all names | Only after a loss. An epoch has one directory for each 4,096 leaves. |
| A cursor in each location, and following the chain of segments from it | Chosen. The cursor is rolled back with the objects. |

An older cursor is not used as a starting point, because a copy that was taken file by file can have a newer cursor than objects. Each comparison also checks that every location
still has the last segment of the one before. With one directory of new segments, a comparison made 21 calls to the location that had missed them, after the second and after the fourth such outage.

A stale lineage is not replaced: readers already tolerate one, and the repair then never overwrites.

## The model

The design was reasoned first, and the model written after the code; it found no fault in it. With non-atomic listings and three processes, one search had 11.9 million states and the
others did not finish. Atomic listings, and checking the fence and the lease apart during a change, brought each below 1.1 million. A search with two concurrent changes passed, but so did its
weakened form, because four locations leave the rival sets two common members. It was removed, and only `TestOfTwoConcurrentGrowthsAtMostOneHasAQuorum` covers that case.

## Wrong guess

An object that is found seemed to need no check of the members, since it is authenticated. But another cluster's archive under the same key, mounted in a member's place, has a valid identity
object, and every write failed on it. A session that fails now rereads the records, and runs again if they have changed.
