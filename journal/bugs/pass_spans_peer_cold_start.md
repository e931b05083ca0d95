# A pass released the hold for a peer's cold start that it had not matched

`pass_spans_peer_cold_start`. **Found by** a model developer, from reading the code. Shown in a test of two partitions, not on real processes.

**How it showed.** Partition 1 answered a pass's status request, and then had a cold start. The delayed request to partition 0 returned a hold for that cold start.
The pass saw no hold on partition 1, and released partition 0, which paid before partition 1's lost payments were matched.

**Cause.** The statuses of one pass were treated as simultaneous.

**Fix.** Before it releases a hold with a peer's fence, a pass reads every status again, and ends if an epoch has changed.

**Cost.** One more status request to each partition before such a release.

**Test.** `TestPassThatSpansAPeersColdStartKeepsTheHold` in `internal/protocol/partition` fails without the fix.
