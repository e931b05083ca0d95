# An independent test of restores under output commit

A model that had not written the restore fence, the cold start's comparison or the manual hold read them, and then combined operator steps on real processes.

## Findings

All eight came from reading, and are fixed. The random sequences below ran with most of the fixes, and found nothing more.

| Combination | Result |
|---|---|
| Old disks, an archive outage, a backup and a restore | [A second payment](bugs/backup_of_old_disks.md) |
| Old disks and `accept-gap` | [No manual hold](bugs/cold_start_at_accepted_gap.md) |
| A manual hold without `lookup_url` | [Paid intents were listed for a resend](bugs/paid_intent_is_listed_for_resend.md) |
| An old archive that lacks a resend | [The review did not show its payment](bugs/lost_resend_is_repeated.md) |
| Two gateways, one of them attested | [Too short a statement](bugs/attested_gateway_period.md) |
| A lost correction, and another provider | [No subject matched](bugs/lost_correction_other_provider.md) |
| An earlier restore, cold storage and a manual hold | [No release](bugs/cold_segment_blocks_hold.md) |
| An outage, and then a gap, at a cold start | [The remedy's arguments were not logged](bugs/gap_index_is_not_logged.md) |

## What held

A script, which is not kept, ran 38 random sequences with 159 faults on one or three nodes, three partitions and the claims module. The bank forgot keys after 12 s, and in some runs declined payouts or dropped answers.
Runs differed in `list_url`, `lookup_url` and a second, idle gateway, and about a third began on `9722a29`. Between faults, the script took backups and copies, submitted, corrected and resubmitted claims,
and either followed the manual, stopped just after the release, or left the hold in place.

The faults were restores from any backup, `--until`, `--no-roll-forward`, `--new-archive`, two prepared restores that started one after the other, old copies of the archive, of the disks or of both,
accepted losses, forced recoveries, accepted gaps, restarts and cold starts. In the end each provider had received exactly what it was owed, and no key was paid twice.
In the runs that began on this build, no ordinary restore lost a paid claim.

Six sequences first stalled through the script's own faults: five omitted an `accept-gap` that the log asked for, and one resent a key that the bank had declined with another body. Their seeds passed with the corrected script, whose sequences partly differ.

Two scripted runs lost both corrections of a claim, resubmitted only the last, before or after the release, and had a cold start during the hold. They also resubmitted a lost, corrected claim with another provider. The bank paid 270 cents of 270.

## Wrong guesses

- A gateway that is added during a manual hold seemed to get too short a period. It inherits the partition's reconciliation, and a test now shows that.
- Killing every node is no cold start while their restart markers survive. Only the last twelve runs removed the markers.

## Not tried

An original that still runs, a module rollback during a hold, payments through both gateways, and S3 were only read, or left to the existing tests.

Another model later raced two restores on real processes: at the same moment, and 5.5 s and 11 s apart. One cluster exited each time, and the gateway got one send (`TestOnlyOneOfTwoRacingRestoresPays`).
