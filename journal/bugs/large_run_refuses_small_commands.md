# One large run has the next small commands of its handler refused

`large_run_refuses_small_commands`. **Open. Found** while fixing [an estimate that never fell](stale_estimate_refuses_small_commands.md).

**How it showed.** 1% of 1,000 small commands a second were `overloaded`, beside three runs of 3 MB a second of the same handler, in one run on busy cores.

**Cause.** The [window for large outputs](large_writes_time_out.md) has one estimate for each handler. A large run raises it at once, and each small run halves it.
The commands that arrive before the next runs each reserve the large size, so after a run of 3 MB, six of them fill the smallest window of 16 MiB.

**Why it stays.** A request does not show what its run will write, and a logged command can no longer be refused. An estimate that rose more slowly would admit more of a burst of large commands, which then time out. No fix was tried.

**Test.** `TestSmallCommandsAreAdmittedAfterALargeRunOfTheirHandler` in `internal/protocol/partition` is an expected failure. Of 20 simultaneous small commands, 14 are refused after a run of 3 MB, and none after a small one.
