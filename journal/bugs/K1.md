# An original that could not see the archive ran on after a restore

`K1`. **Found by:** The journal, by reasoning.

**Symptom.** On real processes, an original without its archive mount issued a receipt while its restored successor
served. It also paid, after the successor had matched the gateway's listing.

**Cause.** The archive is the only channel from a restored cluster to its original, and an unreadable archive, an empty
mount point and a pause all counted as "no restore".

**Fix.** A lease. A check that finds this cluster's archive without a later restore grants 30 s from its start, on a clock
that includes suspension. Clock replies pass the remainder on, counted from the request. Without the lease a node starts no
gateway call, and answers no command, query, receipt look-up or feed read; it checks again before each response. A restored node waits
31 s after its marker. A call that starts at the lease's end is covered by the hold's settling time.

A lease for payments alone was rejected: a command that the original acknowledges after the restored cluster's fence runs again
there. Such an original sees exactly what it sees in an archive outage, so it must stop in both. A longer lease
would delay every restore by as much.

**Cost.** If no node reads the archive for 30 s, the cluster stops serving until one does. An operator who can rule out a restore
sets `archive.assume_current_until`, which expires so that it cannot be forgotten. A restore serves 20 s later. Each check also reads the
archive's identity. Nodes of the released builds have no lease, and a restore onto another copy of the archive fences nothing (K5).

**Test.** `TestRestoreStopsAnOriginalWithoutItsArchive` and `TestOneNodeWithTheArchiveRenewsTheLeaseOfAll` (e2e/archive_lease_test.go),
`TestOnlyTheArchiveOrAnOperatorRenewsTheLease` in `internal/daemon`, and `TestSharedArchiveLeaseEndsOnTime` in `internal/node`.
