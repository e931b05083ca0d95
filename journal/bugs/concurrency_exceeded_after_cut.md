# `max_concurrency` was exceeded after a node was cut off

`effects/concurrency_exceeded_after_cut`. Found by: an independent model tester.

**How it showed.** A slow bank had 133 calls in flight for over 5 s, against a limit of 100.

**Cause.** A silent node's share was freed after one lease, while its calls can last for `request_timeout`.

**Fix.** Reports carry the count of calls in flight, and those of a silent node stay taken for `request_timeout`. Grants repeat the counts, because the silent node may be the coordinator. Calls that it starts beyond its last count, in its last 800 ms, are not covered.

**Cost.** A killed node cannot be told from a cut one. If its calls filled the limit, payouts wait for `request_timeout` after its death.

**Test.** `TestCallsOfAnIsolatedNodeCountUntilTheyEnd` fails without the fix. The script now has at most 100 calls.

**Still open.** Only the last reported calls keep their share. In `TestKnownBugCallsThatBeginAfterACutExceedTheConcurrency`, an idle node is cut off and then uses its 10 leased slots, so 60 calls are in flight against a limit of 50.

**Tried.** A node reported its whole leased concurrency instead of its calls, so that all of it stayed taken for `request_timeout`. A killed node's idle slots then stay taken too:
`BenchmarkSimulatedDrain/drop=10` fell from 94.9%, 95.1% and 95.5% of the gateway's rate to 92.3%, 93.4% and 92.8%, although its `max_concurrency` is twice what that rate needs.
By reading, it also misses a grant that has grown since the last report, which the other nodes must learn before it is used. It was not kept.
