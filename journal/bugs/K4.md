# K4: a wrong time that most machines share

The journal had reasoned it. It was then tried on three real processes of `fc25118`: all disks were replaced by older copies, and all nodes booted with a common clock error,
which was corrected and confirmed 8 s later.

## Result

| Error | `fc25118` | Now |
|---|---|---|
| 8 hours slow | The retry of a lost command ran again. | 410 `too_old` |
| 8 hours fast | Every command is refused afterwards. | The same |

## Cause

The fence comes from the cold start's time, and the nodes can compare their clocks only with each other.

## Fix

Under protocol 3, a cold start whose time precedes the log time sets a provisional fence, and the first entry stamped past the log time sets the final one. That catches a clock
that was reset, or is slower than the disks are old. `TestColdStartBeforeTheLogTimeRefusesALostCommand` fails without it. The table's last column is from a first fix, which
delayed the cold start itself and [caused a regression](future_log_time_blocks_cluster.md).

## A common time between the kept and the lost history

At the cold start, that equals a correct boot. But a lost command's ID is then ahead of the log time, and is refused until the clocks are corrected. A running process sees
the correction as a step against its monotonic clock. Under protocol 3, the leader's next entry moves the fence by that step, before its commands
(`internal/protocol/partition/epoch_clock.go`). A payment hold that is still open then asks for a later statement too.

Deriving the step in apply, from the entries' stamps and elapsed times, fails: the restart of an idle partition looks the same, and would refuse fresh commands.

On three real processes with clocks 16 s slow, the retry now gets `too_old`; without the fix it ran again. `TestCorrectionOfSlowClocksRaisesTheFence` fails without the fix.

**Cost:** One field in an entry. A wrong forward step that an operator confirms also moves the fence. If it exceeds the time since the cold start and is undone, commands wait for the difference.

## A leader that has seen no step

Followers first reported their steps every 500 ms, and the leader admitted the retry until then. If the clocks were corrected by restarting the nodes, no trusted process saw a step at all.

Each process now notes when the epoch began on its monotonic clock, asks the other replicas for the epoch's age, and keeps the latest start. A replica whose own clock is still slow can answer.
The age counts from the request, so a delayed message never looks like a step. A process admits no command until all have answered, or for 1 s. Followers ask too, so an election does not wait.

`TestLeaderThatHasSeenNoClockStepNeverAdmitsALostCommand` fails without the fix, and replaces the test of the reports. It was not run on real processes.

## Slow clocks that nobody corrects

They reach the lost ID by themselves. Each replica now reads the last archived segment of every epoch whose end was lost. A stamp there that is after the cold start's time proves a wrong clock.
The partition then takes no command until its clock is 3 s past that stamp, which covers the 2 s between segments, and the fence and the payment hold move there.

On three real processes with clocks 20 s slow, `TestRollbackWithUncorrectedSlowClocksRunsNoLostCommandAgain` runs a lost command again without the fix. So do
`TestArchiveKeepsUncorrectedSlowClocksFromRunningALostCommand` and `TestSlowClocksRunNoLostCommandDuringOrAfterAnArchiveOutage`. `TestPaymentHoldCoversTheLostTimeInTheArchive` covers the hold.

**Cost:** If the lost history had the wrong, fast clock, the partition waits for that time or for a restore. An unreadable archive delays nothing, since commands must continue without it.

## Entries that a restore discards

A restored cluster with slow clocks ran a discarded command again in the same way. Counting every discarded stamp would end the only way out of a future log time, and
the stamp and the nodes' clocks alone cannot say which is wrong. The clock of the restore command, which is in the cluster's ID, is a third reading. A discarded stamp now counts
if it is at most 5 minutes after that reading or the cold start. An ID that only had to follow an earlier restore's is no reading.

`TestRestoreWithUncorrectedSlowClocksRunsNoDiscardedCommandAgain`, on real processes, and `TestLostTimeIncludesDiscardedEntriesUnlessTheyAreInTheFuture` fail without the fix.

**Cost:** A restore out of a log time that is under 5 minutes ahead waits for that time. So does one whose command ran with the same fast clock; repeat it with a correct one.

## A late step

A step long after the cold start moves the fence too. That was examined as a bug, and kept: the step may be the correction, however late. The fence stays behind the clock by the time
that the epoch has run, and refuses only IDs that have no receipt.

## What remains

- Slow clocks admit a second run if no replica's process runs both before and after their correction, and the archive has no readable lost entry after the cold start's time. The nodes
  then have the disks, clocks, archive and requests of a correct boot followed by a new command, so no rule of theirs can differ. `TestLimitSlowClocksThatAreNeverCorrectedAdmitASecondRun` shows it.
- The same holds for lost commands that an archive's backlog lacked, and while the only replica that knows the epoch's age is unreachable.
- Discarded entries that are over 5 minutes ahead of both the restore command and the restored nodes do not move the fence. That equals a restore out of a future log time.
- A common fast time equals a long outage in the same way. Requiring an operator after every outage would end unattended recovery, and lowering a fence later would admit the
  commands that it has refused. `TestLimitCommonFastClockStaysInTheFence` shows it.
- While the fence is provisional and the archive shows no loss, a payment hold still asks for a statement that ends at the slow time.

Starting the nodes only after the machine has synchronized its clock avoids both.
