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
(`internal/partition/epoch_clock.go`). A follower reports a step to a leader that has seen none. A payment hold that is still open then asks for a later statement too.

Deriving the step in apply, from the entries' stamps and elapsed times, fails: the restart of an idle partition looks the same, and would refuse fresh commands.

On three real processes with clocks 16 s slow, the retry now gets `too_old`; without the fix it ran again. `TestCorrectionOfSlowClocksRaisesTheFence` and
`TestFollowerReportsTheCorrectionThatItsLeaderHasNotSeen` fail without the fix.

**Cost:** One field in an entry. A wrong forward step that an operator confirms also moves the fence. If it exceeds the time since the cold start and is undone, commands wait for the difference.

## What remains

- Slow clocks that nobody corrects reach the lost ID by themselves, and admit a second run. The nodes have the disks, clocks and requests of a correct boot at that time followed by a
  new command, so no rule of theirs can differ. `TestKnownBugSlowClocksThatAreNeverCorrectedAdmitASecondRun` shows it. The archive could show the archived part of the lost
  history; the fence does not use it.
- A leader that has seen no step learns of it within about 500 ms, and admits the retry until then.
- A common fast time equals a long outage in the same way. Requiring an operator after every outage would end unattended recovery, and lowering a fence later would admit the
  commands that it has refused. `TestKnownBugCommonFastClockStaysInTheFence` shows it.
- While the fence is provisional, a payment hold still asks for a statement that ends at the slow time.

Starting the nodes only after the machine has synchronized its clock avoids both.
