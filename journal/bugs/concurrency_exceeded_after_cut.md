# `max_concurrency` was exceeded after a node was cut off

`effects/concurrency_exceeded_after_cut`. Found by: an independent model tester.

**How it showed.** A slow bank had 133 calls in flight for over 5 s, against a limit of 100.

**Cause.** A silent node's share was freed after one lease, while its calls can last for `request_timeout`.

**Fix.** Reports carry the count of calls in flight, and those of a silent node stay taken for `request_timeout`. Grants repeat the counts, because the silent node may be the coordinator.

**Cost.** A killed node cannot be told from a cut one. If its calls filled the limit, payouts wait for `request_timeout` after its death.

**Test.** `TestCallsOfAnIsolatedNodeCountUntilTheyEnd` fails without the fix. The script now has at most 100 calls.

## Calls that begin after the cut

**How it showed.** An idle node was cut off and then used its 10 leased slots, so 60 calls were in flight against a limit of 50.

**Tried first.** A node reported its whole lease instead of its calls. A killed node's idle slots then stayed taken too, and `BenchmarkSimulatedDrain/drop=10` fell from 95% of the gateway's rate to 93%.
It also missed the grants that a cut-off coordinator had made since its last report.

**Fix.**

- A silent node keeps all its slots. Only once a dial shows that its process has ended do no more than its reported calls count, so a kill costs what it did.
- A coordinator's successor also counts, as that one's, the slots that it had not granted, and those that a node has returned since the last announcement.
- A saturated node asks for twice its calls in flight, or for an equal share, and no longer for its whole backlog. Otherwise the leaders of a drain would hold nearly all slots, and their loss would stop payouts for `request_timeout`.

| `BenchmarkSimulatedDrain/drop=10`, calls in % of the gateway's rate | Seeds 0, 1 and 2 |
|---|---|
| Before | 94.9, 94.7, 94.3 |
| A demand of twice the calls only, so that a new leader starts slowly | 92.4, 93.7, 93.7 |
| At least an equal share | 94.2, 94.0 |
| **The slots are released again after 50 ms,** since a last report can follow the hint of its sender's end | 94.5, 94.7, 95.0 |

**Cost.** After a cut or a machine's death, the others lack its share of the idle slots for `request_timeout`. A live node whose port refuses connections still counts as ended. In a cluster of mixed builds, an older coordinator keeps the old rule.

**Tests.** `TestCallsThatBeginAfterACutKeepTheConcurrency` replaces the expected failure, with cuts of the coordinator too. `TestCutDuringADrainLeavesTheOthersTheUnusedConcurrency` covers the third rule.
