# An intent that an operator declined in lost history was sent (open if the archive is rolled back too)

`K2`. Found by: the project's journal.

**How it showed.** On real processes, a payout was pending in a backup, then resolved as declined and reissued. After the restore, `fc25118` paid 20,000 cents for 10,000.

**Cause.** The gateway does not know an operator's decision, so no look-up or listing shows it. The same held for `applied` after a payment by other means.

**Fix.** A leader writes each `applied` or `declined` resolution to the archive before it proposes it. Before a hold ends, matching reads the records of its period and marks their keys.
An intent with such a key, pending or emitted later, needs review unless a look-up finds it. That covers restores with any cut, forced recoveries and old disks.
`--new-archive` and `archive accept-gap` record that resolutions are unknown, and every intent from before the loss is then treated so.
An intent that a lost payment may have replaced [needs review too](lost_reissue.md).

Acknowledging a resolution once its entry is archived was rejected: `--until`, `--no-roll-forward` and a lagging partition discard archived entries.

**Cost.** During an archive outage, those two resolutions are refused and no hold ends. After `--new-archive`, the backup's unpaid intents all need review. The marks need protocol 3.

**Test.** `TestIntentResolvedInLostHistoryIsSentOnlyByAnOperator`, `TestResolutionAndReleaseWaitForTheArchive` and, on real processes,
`TestRestoreDoesNotSendAnIntentThatWasDeclinedInLostHistory` fail without the fix.

**Open.** The intent is still sent if the archive silently returns to an old copy together with the disks, or if a released build took the resolution.
Disks, archive and gateway are then exactly as after a power loss at the time of the copy. Refusing in both cases would move the whole backlog
to review at every power loss: 2 million payouts during a gateway outage. `TestIntentDeclinedInHistoryThatTheArchiveHasLostTooIsNotSent` is the expected failure.
An `applied` resolution whose command is lost too [is reported as a lost payment](lost_applied_resolution.md), provided that the archive has its record.
