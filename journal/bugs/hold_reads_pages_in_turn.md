# A hold at 50,000 commands a second took 51 s

**Found by** a model's run on 32 cores: five nodes, 80 s of that load, a power loss, and the same load afterwards. The target is 30 s from service.

**Cause.** The listing begins a minute before the loss, so it has well over 2 million payments, in pages of 1,000. Only a page names the next one, and the reader called, decoded, compared and stored strictly in turn.
On four saturated cores a page took 17 ms: 9.8 for the call, 5.4 for decoding and comparing, and the rest mostly for storing. The stub read each body with a system call, and validated it again.

**Fix.** The next call begins as soon as a reply has arrived, with the cursor that a search of its bytes finds, and each call's goroutine decodes its own page. Up to 8 MiB of pages wait for the reader.
Calls stay sequential and within the same rate. A page counts only if its cursor is that of the last accepted one, so a wrong guess, a failure or a fall of `payment_count` just discards the waiting pages.
The stub now reads neighbouring bodies together. **Part of the gain is thus the stub's**, and the two parts were not measured apart. A real gateway's time for a page, which includes a new connection, remains the limit.

| Time for a page of 193 KB, one run each | Before | After |
|---|---|---|
| Four cores that five nodes and the load saturate | 17 ms | 12.6 ms |
| The same cores without load | Not measured | 2.9 ms, of which the call takes 2.2 |

**At full size.** One more run on 32 cores, at `dbca059e`, held for 29.8 s, with at most 1,408 MiB a node, and its backlog of 822,646 payouts then drained in 69 s. **That does not show the target met.** The machine's processors waited
2,116 s for their host, against 10 s in the first run, and the hold gained only 27,781 intents a second, so the cluster took less than the offered load.

Three more runs at `4b6160ad` alternated with `3cee434d`, whose hold had not ended after 60 s in any of its three. The intents count those that the load caught up on after the restart.

| Hold, s | Intents a second during it | Processors' wait for the host, s | Largest node, MiB |
|---|---|---|---|
| 28.1 | 58,868 | 25 | 1,497 |
| 29.4 | 38,628 | 490 | 1,399 |
| 33.1 | 34,390 | 692 | 1,480 |

**Rejected.** Reading the first minute while the last calls expire needs two periods, whose overlap would look like repeated payments.

**Tests.** `TestPagesAreFetchedWhileEarlierOnesAreStored` in `internal/protocol/matching` fails without the fix. `TestPrefetchingNeitherSkipsNorRepeatsAPage` covers wrong guesses and failures.
