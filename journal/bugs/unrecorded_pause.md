# A loss of history undoes a pause that the archive lacks (open)

`unrecorded_pause`. **Found by** a model developer, as the remainder of [lost_pause](lost_pause.md). Shown in a test of one partition, not on real processes.

**How it shows.** `effects pause` succeeds during an archive outage. The history with the pause is lost before the archive returns. The hold ends, and an intent is paid.
An old copy of the archive and `--new-archive` lack the record too.

**Cause.** Only the lost log had the pause.

**Why it is open.** Take two executions that differ only in a pause during the outage, with nothing pending. After the loss, the disks, the archive and the gateway are equal in both.
The nodes therefore act alike: they either undo the pause, or wait for an operator after every cold start, although payments must resume unaided.

| Option | Result |
|---|---|
| Record the pause before its commit | Rejected: [a pause must work in an archive outage](pause_refused_in_archive_outage.md). |
| Commit it, but report success only once it is recorded | Not built. The operator would learn of the outage, but not of a later old copy. |
| Pause every outbox after `--new-archive` | Not built. It covers only that case, in which payments already wait for an acknowledgement. |

**Test.** `TestPauseThatTheArchiveNeverRecordedIsInForceAfterTheHold` in `internal/partition` is the expected failure.
