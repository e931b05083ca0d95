# An original that cannot see the archive runs on after a restore (partly open)

`K1`. **Found by:** The journal, by reasoning.

**Symptom.** On real processes, an original without its archive mount issued a receipt and paid while its restored successor served.

**Cause.** The archive was the only channel from a restored cluster to its original, and an unreadable archive, an empty
mount point and a pause all counted as "no restore".

## Payments (fixed)

A check that finds this cluster's archive without a later restore grants a lease of 16 s from its start, on a clock that includes
suspension. Clock replies pass the remainder on, counted from the request. Without the lease no leader starts a gateway call.
A restored cluster's hold, and the period that it matches, end after the lease and the last call's `Not-After`.

**Cost.** If no node reads the archive for 16 s, intents queue until one does. An operator who can rule out a restore sets
`archive.assume_current_until`, which expires so that it cannot be forgotten. The lease first had 30 s, which
lengthened the period that a statement must cover after a restore; 16 s fit into the existing waits. Each check also reads the archive's identity. The released builds need no lease, and a restore onto
another copy of the archive ends no lease (K5).

**Tests.** `TestOriginalWithoutItsArchivePaysNothingAfterTheMatchedPeriod` and `TestOneNodeWithTheArchiveRenewsTheLeaseOfAll` (e2e/archive_lease_test.go),
`TestOnlyTheArchiveOrAnOperatorRenewsTheLease` and `TestSharedArchiveLeaseEndsOnTime`.

## Receipts after a pause (fixed)

A node that has begun no check for 11 s, the time that a restored node waits, refuses commands and reads until one has ended or taken 3 s.
It asks again before each response. **Cost:** a command in flight across such a pause ends as `outcome_unknown`.
`TestResumedNodeAwaitsACheckButNoSilentArchive` and `TestNodeThatAwaitsAnArchiveCheckIssuesNoReceipt` show it.

## Receipts of an original that the restored nodes can reach (fixed)

A notice that stops the original cannot be made safe. An original in an archive outage receives the same notice from a real restore and from a test on a copy
of the archive: both have the same backup and keys, and a directory's path identifies nothing. So the roles are reversed. At its first start, a restored node asks each old address for
`/healthz` every second, and opens its port only once no node of a related cluster has answered for 11 s. Unless the original returns, the two clusters then never serve together, and every
receipt of the original precedes the restored cluster's fence. The requests change nothing, so a test can only block itself.

The cluster's ID tells an old node from a new owner of its address. Older releases have it only in their certificate. The addresses are those at the time of the
backup, and those in the last restore's marker, since a second restore from the same backup replaces the first restored cluster.

**Cost.** One old node that runs without the archive keeps the restored cluster down until an operator stops it. Beside an original that stops by the marker, the first start takes up to 5 s longer.
The answers are not authenticated, so whoever controls an old address and knows the ID can delay the start; `--old-node-url` replaces the addresses.

**Tests.** `TestRestoredNodeWaitsForAnOriginalWithoutItsArchive` and `TestSecondRestoreWaitsForTheFirstRestoredCluster` (e2e/restore_predecessor_test.go) fail without the fix.

## Receipts of an unreachable original without the archive (open)

Commit f3c1964 put commands, reads and readiness under the lease too, and the original then issued no receipt. It was narrowed again.
An original that reaches its clients, but neither the archive nor the restored nodes, sees exactly what it sees in an archive outage, and
the released runbook promises that commands continue through one. An outage beyond the lease stopped the whole cluster. The restored
cluster cannot tell that original from a destroyed one, and must start.

So no complete fix keeps that promise. In one execution the archive fails, and the original must acknowledge a command. In another, the original is cut off from the archive and from
the machines of a restore. It receives the same messages in both, and so acknowledges the command in both. The restore receives the same as after the original's destruction, and so serves.

The same remains for an original that answers only after the restored nodes have started. Stopping the restored cluster then would let one stray node end a serving cluster.

The original's later commands are lost, and a retry of one on the restored cluster runs there. Only that run pays.
`TestOriginalWithoutItsArchivePaysNothingAfterTheMatchedPeriod` has this as an expected failure.

An original that has a cold start without the archive [no longer serves](old_disks_serve_while_archive_unreadable.md), so the limit needs one whose majorities keep running.
