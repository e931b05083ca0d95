# After `--new-archive`, a resubmitted command sends a key that lost history resolved (a limit)

`resubmission_after_new_archive`. **Found by** a model developer, as a remainder of [K2](K2.md). Shown in a test of one partition, not on real processes.

**How it shows.** The gateway refuses an intent. An operator pays by other means, and resolves it as `applied`. A restore with `--new-archive` loses the command and the resolution.
The operator runs `effects release` without adding the payment to a statement, and a client resubmits the command. Its intent is sent, which pays twice.

**Cause.** The manual hold reviews the intents that are unfinished at its release. This intent is newer.

**What is fixed.** The hold waits for an operator, and a key that the operator then [lists in a statement](statement_payment_is_sent_again.md) is never sent unaided, whenever it is emitted.

**Why no fix exists for the rest.** Take one backup, and two executions that lose their disks and archive at the same time:

1. No command follows the backup. After the restore, a client submits command C for the first time. Its intent must be paid.
2. C follows the backup, the gateway refuses its key, and an operator resolves it. After the restore, a client submits C with a new ID. Its intent must not be sent.

The nodes read the backup, the new archive, the request, the operator's release and the gateway, which answers `not_found` for a refused key and omits it from the listing.
All are equal in both executions, and C can come at any time. So the nodes act alike in both, and are wrong in one.

| Option | Result |
|---|---|
| Review every intent after such a restore | Not built. No time bounds a resubmission, so no intent would be sent unaided again. |
| Review the intents of commands whose IDs precede the restore | It would change nothing: such a command is already `too_old`. |

**Test.** `TestResubmittedKeyWhoseResolutionANewArchiveLacksIsNotSent` in `internal/protocol/partition` tests that boundary.
