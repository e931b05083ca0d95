# A flood without a tenant got other callers refused, and still delays them (open)

**Found by** a model developer, with [`BenchmarkTenantFlood`](../caller.md#a-flood): 17 to 19% of the other callers' claims were refused.

**Cause.** Each partition had one queue, and refused whoever arrived once it was long. Its bounds on unanswered requests, the router's, and that on index queries had no shares either.

**Fixed part.** Callers take turns in the queue, and admission counts only the turns before a request's own. A caller that holds at most a sixteenth of one of those bounds may exceed it by a quarter.

| Option | Verdict |
|---|---|
| A rate for each token, as for tenants | Not built. One service often carries a cluster's whole load, so no default fits. |
| A second queue for the callers with many waiting requests | Not built. A busy service would share it with the flood. |
| **Turns** | Chosen. One caller is served in order, as before, and so are many callers with one request each. |

Three rounds on four cores of a busy machine, which the nodes and the clients shared:

| Flood | Others refused, of 2,000 | Their p50, ms | Their p99, ms |
|---|---|---|---|
| None | 0; 0; 0 | 3.9; 4.7; 9.6 | 30; 52; 46 |
| A token without a tenant | 0; 0; 0 | 14; 29; 24 | 118; 166; 134 |

**Cost.** A hash of the caller for each request, and an allocation for each caller that has none unanswered. Neither was timed. Under overload by many tenants, a service gets no more turns than each of them.

**Open part.** The flood still fills the processors and the four entries in flight, behind which another caller's request waits. A smaller window would lower the goodput of a single busy service.
A partition's reads of the archive in flight, and the control group's queue, have no shares: their requests name no caller.

**Tests.** `TestOtherCallersAreAdmittedAndOvertakeAFlood` covers the queue, and `TestCallerWithFewBytesIsAdmittedBeyondTheBound` the bounds. `TestFloodDelaysAnotherCallerByAtMostTwoEntries` is the expected failure.
