# A backlog drove a gateway into congestion collapse

**Found by** a model tester.

**How it showed.** After a hold, 1,200 intents met a bank that serves 150 calls a second. Its queue outgrew `request_timeout`, and the retries kept it full.

**Cause.** Only status 429 slowed a node down.

**Fix.** A node lowers its concurrency to the number of calls that were answered in half a timeout, if over a ninth of its calls time out while most answers are slow. Halving it at each timeout was rejected without a trial: lost responses and
intents that hang by themselves would then slow all others. The first burst is still wasted, since a slow start would delay every burst at a healthy gateway.

| 12,000 intents, each with a look-up, `max_concurrency` 4,096, timeout 2 s, simulated | Calls (least: 24,000) | Time (least) |
|---|---|---|
| Before: 30 calls a second, one node | 53,144, with 10 intents finished | Stopped at 1,600 s |
| 30 a second; one node, three | 32,611; 35,201 | 1,087 s; 1,173 s (800 s) |
| 150 a second | 33,868; 32,433 | 226 s; 216 s (160 s) |
| 1,000 a second | 33,398; 30,199 | 33 s; 30 s (24 s) |

On real processes the script's 1,200 payments took 3,857 calls.

**Test.** `TestBacklogDoesNotCongestASlowGateway` in `internal/protocol/executor`. `TestConcurrencyReturnsAfterACongestion` and `TestLostResponsesAreNoCongestion` guard against slowing down needlessly.
