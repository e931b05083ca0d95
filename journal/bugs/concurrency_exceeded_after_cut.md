# `max_concurrency` was exceeded after a node was cut off

`effects/concurrency_exceeded_after_cut`. Found by: an independent model tester.

**How it showed.** A slow bank had 133 calls in flight for over 5 s, against a limit of 100.

**Cause.** A silent node's share was freed after one lease, while its calls can last for `request_timeout`.

**Fix.** Reports carry the count of calls in flight, and those of a silent node stay taken for `request_timeout`. Grants repeat the counts, because the silent node may be the coordinator. Calls that it starts beyond its last count, in its last 800 ms, are not covered.

**Cost.** A killed node cannot be told from a cut one. If its calls filled the limit, payouts wait for `request_timeout` after its death.

**Test.** `TestCallsOfAnIsolatedNodeCountUntilTheyEnd` fails without the fix. The script now has at most 100 calls.

**Still open.** By reading, only the last reported calls keep their share. The README lists it without a test.
