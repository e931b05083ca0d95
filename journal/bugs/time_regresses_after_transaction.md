# modules/time_regresses_after_transaction

**Found by** an independent model tester. With one clock 100 ms ahead, 60 of 160 commands had a time before that of the acknowledged transaction whose write they read.

**Cause.** Time travelled only forward along a route. The home applied writes of the decider's later time, and its next run used its own log time.

**Fix** (protocol 3, `internal/core/run_clock.go`). Runs read a run clock, which is the greatest of the log time and the times in prepares, committed outcomes and reference updates.
It is separate from the log time, and at most 250 ms ahead of it, so that one partition's wrong clock moves no other's fence, floor or timers.

**Cost.** Eleven bytes in each partition's metadata. A send is due at its run's time, so it can wait for as long as the skew.

**Tests.** `TestTimesOfAnEntityAscendWithSkewedClocksAndReadsThatDependOnTheTime` in `internal/core` fails without the fix. The script passes. The bound of 250 ms caused `time_regresses_with_opposite_offsets`, and has been replaced.
