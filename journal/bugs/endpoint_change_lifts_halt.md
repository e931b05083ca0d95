# A change of the archive's endpoint lifted the halt of old disks

**Found by** a model tester, by reading the change that made [a cold start's reads concurrent](cold_start_waits_for_slow_archive.md), and then on real processes.

**How it showed.** One node with four partitions had halted on old disks, behind an S3 mock that answered after 100 ms. The mock then showed an empty bucket for 1.5 s.
In both runs, all partitions served after the first such change, and issued receipts, although no operator had accepted the loss. `4b6160ad` ended a halt at the fourth change. Without a change, the halt stayed.

**Cause.** An empty listing is no error, so only the check of the log's last archived segment shows that the listings were the archive's. That check ran beside them, and could end five round trips before they did.
In `4b6160ad` it only followed them, which missed the return from the empty bucket. A halted replica repeats the comparison every second, and one that finds nothing ends the halt. The search for lost deployments missed that return too.

**Fix.** On a sole S3 location, the comparison and the search check that segment before and after their other reads. The process remembers its name, so each later check is one request.
A directory stays open, and three locations are identified after the calls, so those keep the concurrent check.

**Cost.** After six epochs, the comparison takes 10 round trips instead of 6, and the search 9 instead of 7. At 700 ms a request, the first command came after 14.5 s instead of 13.2 s, in single runs.

**Not covered.** An endpoint that changes and returns between the two checks, as a load balancer with one empty server does, and a copy that ends exactly where the disks do.
Both are outside the [fault model](../../docs/concepts/guarantees.md#fault-model), in which a sole location keeps every confirmed write and lists it at once. The second is its limit `K2`.
In the first, the empty server can answer just the listings beyond the log's end, and the node then gets exactly the answers of a harmless cold start, so no further check decides it.

**Test.** `TestChangeOfEndpointHidesNoLossFromAColdStart` in `internal/process/ledger` changes the endpoint after each round trip, and had 16 misses without the fix. On real processes, the halt then outlasted 30 changes.
