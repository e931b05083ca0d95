# A discard before `finalize-upgrade` was not recorded (fixed)

**Found by** a model tester on real processes, with the script `unfinalized_discard_is_unrecorded`.

**How it showed.** All nodes ran this release under protocol 2. A restore [lost a discard](lost_discard.md), nothing was reported, and the send paid 10,000 cents.

**Cause.** Leaders recorded discards only from protocol 3, although the record changes no log entry.

**Fix.** They record them under every protocol. A leader of an earlier release still does not, which belongs to [K8](K8.md).

**Cost.** A discard fails during an archive outage under the old protocols too.

**Test.** `TestLostDiscardOfProtocolTwoKeepsPaymentsHeld` in `internal/protocol/partition` pays without the fix.
