# `quorate bench --payouts pause` left an existing cluster paused

`bench_leaves_payouts_paused`. **Found by** a model tester, who repeated the failed [comparison across regions](../spare-followers.md).

**How it showed.** On 64 partitions in three emulated regions, the set-up outlasted `--start-at`, so no load ran. The command then ended with `resume payouts on partition 18: outcome_unknown`, and the later partitions stayed paused.

**Cause.** The benchmark paused and resumed one partition at a time, and stopped at the first error. Each answer waits for the archive, there for about 0.5 s, and all resumptions shared a timeout of 10 s.
`quorate effects pause` and `resume` were not affected.

**Fix.** It addresses all partitions at once, and reports each that fails. The timeout is 20 s, since one answer can wait for a deferred segment. There is no cost.

**Test.** `TestEveryAvailablePartitionResumesWithinTheCleanupTimeout` fails without the fix.
