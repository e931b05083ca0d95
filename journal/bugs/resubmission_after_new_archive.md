# After `--new-archive`, a resubmitted command sends a key that lost history resolved (open)

`resubmission_after_new_archive`. **Found by** a model developer, as a remainder of [K2](K2.md). Shown in a test of one partition, not on real processes.

**How it shows.** The gateway refuses an intent. An operator pays by other means, and resolves it as `applied`. A restore with `--new-archive` loses the command and the resolution.
The operator acknowledges `unrecorded-period` without adding the payment to a statement, and a client resubmits the command. Its intent is sent, which pays twice.

**Cause.** The review of unknown resolutions covers the intents from before the restore and those of its timers, sends and callbacks. This intent is newer.

**Why it is open.** The gateway answers `not_found` for a refused key and omits it from the listing, and the backup and the new archive have no trace of it.
A resubmission with a new command ID is therefore equal to a first submission, which must be paid, at any time after the restore.

| Option | Result |
|---|---|
| Review every intent after such a restore | Not built. No time bounds a resubmission, so no intent would be sent unaided again. |
| Review the intents of commands whose IDs precede the restore | Not built. It misses a resubmission with a new ID. |

**Test.** `TestResubmittedKeyWhoseResolutionANewArchiveLacksIsNotSent` in `internal/partition` is the expected failure.
