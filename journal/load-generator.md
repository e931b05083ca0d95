# Load generator and verifier

## Problem
The benchmark must offer 150,000 operations a second in an open loop, check every answer, and stay small in memory over millions of claims. A generator that is itself the bottleneck reports its own queue as the cluster's latency.

## Design
- An operation is a pure function of the seed and its index (SplitMix64 streams). A run keeps a 64-byte record without pointers for each operation, and the verifier generates the requests again. Generating and encoding one request takes 1.6 µs (`BenchmarkGenerateRequest`).
- The provider is drawn first, then whether the claim is cross-partition, then the member within the chosen partition. Drawing "another placement group" would be simpler, but with 8 partitions about one such claim in nine would land on the same partition again.
- The model replays by leaf index, so the generator never has to serialize a member's commands.
- Senders sleep in `select(2)`, because the timers of an idle Go runtime are rounded up to a millisecond, which would count as latency.

## Measurements
The real client against three real HTTP servers with an in-memory backend that answers at once, all in one process; the standard workload at 150,000/s for 5 s, three trials each. The machine (32 vCPUs) was shared and busy, with a load average of 10 to 30, so only large differences mean anything.

| Version | p50 (ms) | p99 (ms) |
|---|---|---|
| One mutex for all records; a goroutine for each answer (under the CPU profiler) | 149 to 1,168 | 543 to 1,963 |
| Answers handled in batches by at most 8 workers (under the mutex profiler) | 788 to 1,576 | 1,592 to 2,320 |
| The same with `GOGC=800` | 27 to 323 | 204 to 879 |
| Batches, an atomic counter and 1,024 striped mutexes, 10 senders instead of 8 | 0.53 to 0.55 | 6.2 to 6.5 |
| The same with `GOGC=800` | 0.55 to 0.63 | 4.7 to 11.4 |

The first guess, that thousands of goroutines on one mutex caused the queue, was half right. Batching alone gained nothing measurable, and the mutex profile then showed three quarters of the waiting on the one mutex that senders and workers shared. Striping it removed the queue. Batching stays because stack growth was 7% of the first profile. A larger `GOGC` gains nothing after that and triples the memory, so it is not set. Resident memory grew by about 120 bytes an operation, which is the record and the collector's headroom.

## Limits
Receipts order a member's commands but not a provider's cross-partition ones. Which claim recovers an overpayment is therefore checked only where the order is known; elsewhere the sums are.
