# The cost of positions in channel batches

## Problem

Every channel batch carries its sender's position of every partition, at about 11 bytes each. A transaction has three batches, and each was logged whole, so it was also replicated and archived.
With 64 partitions that was more than half of a cross-partition command's bytes.

## Method

Three simulated nodes with three replicas, and 2,000 commands a second between random accounts, nearly all across partitions. The simulator has no tick, so entries are smaller than in production.
The byte counts are deterministic.

```sh
go test ./internal/protocol/node -run OmitsKnownPositions -v -partition-count 256 -command-rate 2000
```

## The log has only the advances

A leader removes from a batch each position that its executed state already has. The entry can commit only after those entries, and a merge only raises positions, so every replica gets the same result.
No rule of the state machine changes, and an earlier build applies such an entry alike.

| Bytes for each command | 8 partitions | 64 | 256 |
|---|---|---|---|
| Replication, before | 1,948 | 5,987 | 19,070 |
| Replication, after | 1,781 | 3,148 | 6,527 |
| Between the leaders, unchanged | 700 | 2,696 | 9,023 |

Batches of one entry are not reduced against each other: apply ignores a batch of an ended epoch, and a later batch must not depend on it.

## Acknowledgements

A leader kept the positions of each peer's last acknowledgement for good, which grows with the cube of the partitions. It now frees them once the acknowledgement is logged.
It also visited every peer twice a second to look for one to log, and now does so only after a batch or a release.

| 256 partitions, after 12,000 commands | Before | After |
|---|---|---|
| Heap of those copies | 59 MB | Not in the profile |
| That visit's share of an idle simulation's CPU time; one profile each, on a busy machine | 13% | Not in the profile |

## Not built

- **Differences between the leaders.** A sender knows only an old vector of its receiver, and under load most positions have changed since. Only the two replies of a transaction could shrink, and the early
  answer needs the whole vector for its token. About 5 of a position's 11 bytes are its epoch, so a format without epochs would gain as much, for tokens too.
- **Channels on demand.** A new leader probes every peer, and sends a message only after the answer. Without the probe, the first transaction of each channel in a term waits for another round trip. Under real
  load nearly every channel is in use, so the probes would only move. The channels' memory was 3% of the heap at 256 partitions. Sending without the answer is the real gain, and needs the model of transactions extended first.
