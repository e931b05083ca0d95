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

## What remains

- A common time between the kept and the lost history still admits a second run. The nodes then have the disks and clocks of a correct boot at that time, so no rule of theirs can differ.
  `TestKnownBugCommonClockErrorWithinLostHistoryAdmitsASecondRun` shows it.
- A common fast time equals a long outage in the same way. Requiring an operator after every outage would end unattended recovery, and lowering a fence later would admit the
  commands that it has refused. `TestKnownBugCommonFastClockStaysInTheFence` shows it.
- While the fence is provisional, a payment hold still asks for a statement that ends at the slow time.

Starting the nodes only after the machine has synchronized its clock avoids both.
