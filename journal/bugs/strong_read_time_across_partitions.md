# Strong reads of different partitions could go back in time

**Found by** a model developer, while [ordering the times of a session](../session-time.md).

**How it showed.** A strong read returned, and a later one of another partition, which shared no session or entity with it, saw a `ctx.Now` that was earlier by the skew of the two leaders' clocks.
Five processes with clock offsets of up to 110 ms, under kills, pauses and cut links, had 1,250 such reads in a run of 30 s.

**Cause.** The two reads met at no node.

**Fix.** From protocol 5 (`version.TimeConfirmations`), the answer to a strong read whose handler has read the time waits until every node has confirmed that its clock has reached it, or else for the greatest skew.
[session-time.md](../session-time.md#ordering-all-strong-reads) has the options. The same scenario, with another seed, then had no such read.

**Cost.** Only strong reads that call `ctx.Now` or `time.Now` pay.

- They wait for a round trip to the farthest node, and for the skew to the slowest clock. With three local nodes and equal clocks on a busy machine, that was within the noise: a median of 11.7 ms against 11.3 ms, in one run each.
- While any member is down, cut off or has an untrusted clock, they take 500 ms. One that has already taken 1.45 s can then be `unavailable`.
- A node sends one message to every node, and gets one reply, at [a bounded rate](time_confirmations_grow_with_cluster.md).
- A module must be built again, which changes its code hash.

**Tests.** `TestStrongReadOfAnotherPartitionHasNoEarlierTime` in `internal/protocol/node` fails without the wait, and its case "step back" without the floor. `TestOnlyAStrongReadOfTheTimeWaitsForTheSlowestClock` has the delays.
`TestOutcomeReportsWhetherTheHandlerHasReadTheTime` in `internal/process/sandbox` and `TestQueryReportsThatItOrACalleeHasReadTheTime` in `internal/core` cover the mark.
