# Requests that follow the load

## Problem

Every partition with a backlog wrote a segment every 2 s, and a segment cost ten requests to a sole bucket. With 64 partitions, 140 claims a second made as many requests as 5,000 did.
The goal was 60 requests a second, with a p99 from receipt to gateway call of 15 s at that load, and of 5 s at peak.

## Options

| Option | Verdict |
|---|---|
| One object for all segments of a node | Not built. It alone makes the requests independent of the partitions. But no name would say where a leaf is, so proofs would need an index for each partition, and the fence, the cold-start check and the repair would each need a new proof. With 64 leaders on 300 nodes it saves nothing. |
| Share the identity's read and the two listings among a node's segments | Not built. Five of eight requests belong to one partition, and the writes would have to be aligned. |
| A longer interval, by each partition's own load | Not enough. A busy partition depends on idle ones, whose 12 s would then be everyone's delay at peak. |
| Busy leaders ask the partitions that they wait for | Rejected by reasoning: a message for each pair of partitions in each interval. |
| A longer interval, unless the partition or the cluster's average partition has logged 128 entries | Chosen. Every node has the cluster's count from the frontier, so there is no new message, format or order of writes, and the models hold unchanged. |

The interval is 187.5 ms for each partition, from 2 to 12 s. So a cluster of up to 10 partitions behaves as before, and one of up to 64 writes at most 5.3 segments a second while it is lightly loaded.
A leader's first segment, and each before its epoch is published, keeps 2 s.

A new leader has none of its predecessor's samples, so its intents waited for a second interval: up to 21 s after a killed node. After a cold start, nothing was sent for 12 s beyond the payment hold.
I had foreseen neither. Now no partition defers its next two segments after either event, which every node sees without a message. The longest wait after a kill was then 12.6 s, and calls began 3 s after the hold, in one run each.

Three constants had assumed 2 s:

- The queue of 64 samples spanned 6.4 s, so later entries would have waited for a second segment. Its second half now takes a sample every 400 ms.
- A node stored its frontier once a position had rested for 3 s, which flushes its engine.
- The comparison of three locations costs about five listings for each partition. Every 15 s, that was more than the segments cost, so it runs every third interval. A rollback that no cursor shows is found up to 36 s later.

After a write to a sole bucket, the writer read the identity, the predecessor, the segment and the lineage, to notice a change of endpoint. The predecessor's root proves more than the identity, and only an epoch's first lineage is new. Without those two, a segment takes eight requests.

## Results

Five nodes, 140 claims a second, and an S3 mock that counts requests, on four cores; one run of 40 to 72 s each. The sole bucket had 25 ms of latency. Of three locations, the other two were directories, which therefore served most reads.

| Partitions, locations | Requests a second to the bucket: before | After | Receipt to call, p50 and p99 in s: before | After |
|---|---|---|---|---|
| 64, 1 | 300 | 42 | 2.2; 2.8 | 7.3; 12.6 |
| 64, 3 | 180 | 37 | 2.0; 2.5 | 7.1; 12.3 |
| 256, 1 | 880 (an earlier run of `9722a29`) | 168 | | 8.4; 12.7 |

The interval alone divides the segments by six, and the two reads give the rest. With 64 partitions at 20,000 claims a second, on a 32-core machine, one run had a p50 of 2.3 s and a p99 of 2.4 s.

## What it costs, and what remains

- After the loss of all disks of a lightly loaded cluster, a restore lacks up to 12 s of receipts instead of 2 s, but fewer than about 128 entries of a partition beyond those 2 s. None of them has paid.
- One busy partition among many idle ones that it depends on waits up to 12 s.
- Above 64 partitions, the requests still grow with the partitions that have a backlog: at most 680 a second with 1,024 (computed). Only shared objects would remove that.
