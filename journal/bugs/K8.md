# K8: the faults of an old protocol last until finalize-upgrade (open)

**Found by:** The journal, listed by an independent model tester.

**How it showed:** Three real processes of today's build ran protocol 1. A receiver panicked on 15 sends; the upgrade was then finalized and the receiver corrected.
None of the sends ever ran. From protocol 2, all 15 did. The other parts were not run again: protocol 1 holds no payments after a cold start, has no checksums, and logs
no key scope, so it misses a credential that changed before the first release's last start. Every fix that needs protocol 3 waits in the same way.

**Cause:** Until `finalize-upgrade`, a replica may run the old build, now or after a rollback, so each entry must give that build's result.

**Why it stays open:** That result commits a failed send as a rejection and stores no checksum. Another one would make the replicas diverge. Stopping all sends and
payments until `finalize-upgrade` would end the rolling upgrade and its rollback. The first release recorded no credential, so nothing can recover an earlier one.

**Avoid it:** Empty the payout backlog and pause effects before upgrading from the first release, deploy nothing during the upgrade, and finalize it promptly.

**Test:** `TestLimitSendThatFailsBeforeTheUpgradeIsFinalizedIsLost` is an expected failure. With protocol 2 in its set-up, the bug does not show.
