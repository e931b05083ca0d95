# Old disks issued receipts until the archive could be read

**Found by:** The design of [the comparison](../restore-fence.md#cold-starts), which accepted it.

**Symptom.** After a cold start on disks older than the archive, a partition served once the archive had failed or been silent for 5 s, and between its two comparisons. It then halted, and either remedy lost receipts.

**Cause.** Requests waited only for the first answer or error.

**Fix.** Requests and channel batches wait until the comparison has passed, as segments did. The timeout is deleted. A leader that cannot compare hands over under every protocol.
An exemption for a forced cold start was built and removed: an operator cannot force a group that has a leader, so it was no way out of an outage.

It also closes two parts of other limits. Slow clocks (`K4`) no longer run an archived, lost command again while the archive is unreadable, or [just after its return](lost_time_is_read_after_comparison.md), and a replaced cluster (`K1`) that has a cold start without the archive acknowledges nothing.

**Cost.** A cold start serves after 2.25 s at the earliest. One in an archive outage serves nothing until that ends, or an operator accepts the gap in another location. Restarts that resume, and rejoins, need no archive once their epoch has a segment.

**Tests.** `TestColdStartOnOldDisksAnswersNothingDuringAnArchiveOutage`, `TestColdStartSeesASegmentThatArrivesWithinTheSendLease` and `TestSlowClocksRunNoLostCommandDuringOrAfterAnArchiveOutage` in
`internal/protocol/partition`; `TestColdStartAcrossAnAcceptedGapHasAManualHold` in `e2e`.
