# After slow clocks were corrected, every entry moved the fence

`recovery/corrected_clock_moves_fence_forever`, a regression of the fix of [K4](K4.md). **Found by** a model tester, on real processes.

**How it showed.** Some time after a cold start, two of three machines rebooted with clocks 8 hours slow. Once those were corrected, their partitions refused every command. Nothing was lost.

**Cause.** A first reading before the cold start's time gave the epoch a negative age. The corrected time of the cold start was then in the future, so each entry put the fence ahead of the clock.

**Fix.** The age is at least 0, so the correction moves the fence once, to the process's first reading at the latest.

**Test.** `TestCorrectionOfAClockThatWasBeforeTheColdStartMovesTheFenceOnce` in `internal/protocol/partition` fails without the fix. The script passes with `--restarts` and with `--rolling`.
