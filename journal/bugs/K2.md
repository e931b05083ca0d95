# An intent that an operator declined in lost history was sent (open if the archive is rolled back too)

`K2`. Found by: the project's journal.

**How it showed.** On real processes, a payout was pending in a backup, then resolved as declined and reissued. After the restore, `fc25118` paid 20,000 cents for 10,000.

**Cause.** The gateway does not know an operator's decision, so no look-up or listing shows it. The same held for `applied` after a payment by other means.

**Fix.** A leader writes each `applied` or `declined` resolution to the archive before it proposes it. Before a hold ends, matching reads the records of its period and marks their keys.
An intent with such a key, pending or emitted later, needs review unless a look-up [finds it applied](lookup_decline_overrides_applied.md). That covers restores with any cut, forced recoveries and old disks.
`--new-archive` and `archive accept-gap` record that resolutions are unknown, and every intent from before the loss is then treated so.
An intent that a lost payment may have replaced [needs review too](lost_reissue.md).

Acknowledging a resolution once its entry is archived was rejected: `--until`, `--no-roll-forward` and a lagging partition discard archived entries.

**Cost.** During an archive outage, those two resolutions are refused and no hold ends. After `--new-archive`, the backup's unpaid intents all need review. The marks need protocol 3.

**Test.** `TestIntentResolvedInLostHistoryIsSentOnlyByAnOperator`, `TestResolutionAndReleaseWaitForTheArchive` and, on real processes,
`TestRestoreDoesNotSendAnIntentThatWasDeclinedInLostHistory` fail without the fix.

**An old archive that the gateway reveals.** If the disks and the archive return to copies of one moment, the gateway still lists the payments of the lost commands.
A lost payment without any lost entry in the archive therefore marks the resolutions as unknown, as `--new-archive` does. A busy cluster nearly always has such a payment.
That costs a needless review if old disks lose only the last 2 s. A restore is exempt, since one after a total loss usually lacks those 2 s; an old copy there is [K5](K5.md).
`TestLostPaymentThatTheArchiveLacksShowsThatItMayLackResolutions` fails without this.

**Open.** The intent is still sent if the archive silently returns to an old copy with the disks, and either the lost commands paid nothing or the archive's copy is later than the disks'.
The same holds for an `applied` resolution, if a released build took the resolution, and for [a pause](unrecorded_pause.md).
`TestIntentDeclinedInHistoryThatTheArchiveHasLostTooIsNotSent` and `TestAppliedResolutionThatAnOldArchiveLacksIsNotPaidAgain` are the expected failures.

No fix exists that keeps the other promises. Take an intent that is pending at time T, and two executions:

1. All nodes lose power at T, and start at U. Payments must resume unaided, so the intent must be sent.
2. Disks and archive are copied at T. The gateway refuses the intent with a 4xx, and an operator declines it. The copies start at U, and the intent must not be sent.

From U on, a node can read its disk, the archive, its clock and the gateway. The first three are equal in both executions. So is the gateway, whose contract gives
a refused key `not_found` and omits it from the listing. The nodes therefore act alike in both, and are wrong in one. Only a witness outside both copies could tell them apart.

| Attempt | Result |
|---|---|
| Mark the resolutions as unknown at every cold start | Built. The K2 test passes, and four tests fail in which a pending intent must be paid after a cold start. Every power loss would move the backlog to review: 2 million payouts during a gateway outage. |
| Admit a resolution only after a delay D in review, and mark them as unknown after a downtime over D | Not built. It is safe, but delays each resolution by D, and still fails execution 1 for any longer outage. |
| Record each resolution at the gateway | Not built. The contract has no such call, and an extension protects only the gateways that adopt it. |

After `--new-archive`, a resubmitted command can also [emit a key that was resolved in lost history](resubmission_after_new_archive.md).
An `applied` resolution whose command is lost too [is reported as a lost payment](lost_applied_resolution.md), provided that the archive has its record.
