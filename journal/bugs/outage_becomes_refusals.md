# An outage made the clients refuse calls below capacity

`outage_becomes_refusals`. **Found by** the model that added the [overload timeout](../overload-timeout.md), and by a model tester.

**How it showed.** On three nodes at 100 commands a second, a pause of 5 s of both followers, or of all nodes, ended 129 and 109 of 1,600 calls as `overloaded`. With the fix, none did.
In the client's load model at 80% of capacity, an outage of 2 s ended 1,792 later calls as `overloaded`.
An outage that began while calls waited for capacity, and in which no node answered, ended 8,778.

**Cause.** Only the calls that had failed in the outage were exempt from the timeout. Those behind them counted their wait as excess load.

**Fix.** Each partition has the time for which calls have failed without a success between them. That time extends the timeout, and falls by 1 s every 10 s, as the queue does at 90% of capacity.
An overload that follows an outage is therefore refused later, by at most the outage's duration.
Exempting every call behind an exempt one was not built: a saturated partition always has some `outcome_unknown`, so its queue would grow to 28 s again.

**Test.** `client/outage_test.go`, and "a call that begins after an outage waits for the calls of that outage" in `clients/typescript/test/retry.test.ts`.
