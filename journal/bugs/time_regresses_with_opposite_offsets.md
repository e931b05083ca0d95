# modules/time_regresses_with_opposite_offsets

**Found by** an independent model tester. With trusted clocks at +200 ms and -200 ms, 28 of 160 commands had a time before a write that they read.

**Cause.** The run clock followed a message's time by at most 250 ms, but its writes were applied regardless. No bound suffices: a clock is trusted if a few peers agree with it.

**Fix.** From protocol 3 the run clock follows every logged message. So that a wrong clock does not spread, the receiving leader logs no message that is over 500 ms ahead of both its clock and its log time; the sender repeats it.

**Cost.** The leader decodes each message once more. Transactions with a partition whose log time is further ahead wait for the excess, however long, and keep their locks.

**Tests.** `TestMessageFromAClockFarAheadWaitsAndThenOrdersLaterRuns` in `internal/core`, and `TestLeaderLogsNoMessageFromAClockFarAhead` in `internal/protocol/partition`.
