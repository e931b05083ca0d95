# Output commit

## Problem

A payout reached the gateway before its history reached the archive, so a restore lost commands that had paid: 670 of 19,864 in one run on real
processes, and some in 150 of 200 simulated restores. Every repair after the fact left another way to pay twice.

## Which gate

A prototype ran 200 simulated restores for each variant, with one shared table instead of gossip.

| An intent waits for | Restores that lost a sent intent | Restores that lost a stable entry |
|---|---|---|
| Nothing | 150 | |
| Its own partition's segment | 108 | 175 |
| The session vector, which only batches with messages carried | 0 | 2 |
| A vector on every logged batch (chosen) | 0 | 0 |

A restore also waits for the cause of an acknowledgement, so the third variant is not enough.

## What the prototype missed

- **An entry without items can send a message,** such as a send that was blocked. It was no reason for a segment, so "without a backlog, publish the released
  index" would have published a cause that the archive lacked. From protocol 4, an entry that changes a channel or an outbox requires archiving.
- **The upgrade.** Earlier releases logged acknowledgements without positions. The first entry of protocol 4 therefore requires archiving, nothing before it is published, and
  a sample needs a position of every partition. The price: after a restart of all nodes, a partition without any running replica holds up even partitions that never depended on it.
  Nodes now [store the frontier](bugs/restart_forgets_frontier.md), which avoids that.
- **"A later epoch covers an earlier one" is false for a leader's own entries,** which that epoch may have lost. A leader trusts only its own archiver for them.
- **A restored replica holds its predecessor's epoch until its cold start.** Archiving without a leader would rewrite that epoch's lineage. Only a replica
  that has caught up in this process, in a confirmed epoch, asks others to archive.

## Gossip

Positions ride in the heartbeats, so there is no new message. Three forms were considered, and only the last was built:

| Form | Positions in a heartbeat, with 64 and 1,024 partitions that each change every 2 s (computed) |
|---|---|
| The whole table | 64; 1,024 |
| What each neighbor has not been sent | About 10; 500, because with some 80 neighbors a turn takes 1 s. It also needs state for each neighbor, and a repair of losses. |
| Each change for up to three intervals, and a random sixteenth of the table | About 18; 220 |

The same heartbeats already relay one leader claim for each partition. With 300 simulated nodes and 64 partitions, every leader was stable 599 ms after
the last segment, and positions were 2.4% of the gossip's bytes meanwhile (`go test ./internal/protocol/node -v -run FrontierReaches -node-count 300`). 1,024 partitions were not run.

## A partition without a majority

A follower learns of a commit with the next entry, so it usually holds the last released entries without knowing that they are committed.

| Option | Verdict |
|---|---|
| Raise Raft's commit index on a receiver's evidence | The library has no such call, and a restarted replica has no Raft node until it rejoins. |
| Execute the log on a scratch store | Chosen. It changes neither Raft nor the replica's state. |
| Compare the output digest | A replica has the digests of only its last 1,024 entries, and no earlier one after a restart. |
| Compare the audit root | Chosen. It can be read for any entry that is not archived, and covers the segment's leaves. |
| Keep the evidence in the receiving leader's memory | The same failure often ends that leader too. It is in the channel's record instead. |

## Handover

The first rule was "hand over after 5 s of failures while other partitions publish". But idle partitions publish without writing, so a full outage would move
every leader; and with one busy partition, nobody else publishes. The evidence is now a replica's node that has renewed its archive lease within 4 s and has no stalled write.

## Bursts

The gate opens in steps of up to one segment interval, on all partitions together. With 10 intents in each 100 ms, a simulated gateway got up to 50 calls in 100 ms,
and 19 once first sends were paced at 1.25 times their rate of creation. That factor was too high, as the next section shows.

`quorate bench --rate 4000 --duration 8s --warmup 3s --members 10000 --providers 500`, alternating, with five nodes and the generator on four cores that also ran tests
(load average 60 to 130 on 32 cores). That noise is as large as the differences, so the table shows a direction only. Times are in ms.

| Build | Receipt p50 | Receipt p99 | Receipt to call, p50 | Receipt to call, p99 |
|---|---|---|---|---|
| `9722a29` | 21; 23; 17 | 139; 111; 62 | Not reported | Not reported |
| Gate | 14; 81; 11 | 123; 622; 103 | 1,564; 2,099; 1,521 | 2,599; 3,615; 2,478 |
| Gate and pacing | 22; 31; 17 | 79; 109; 60 | 2,006; 2,024; 1,998 | 2,623; 2,290; 2,697 |

At 140 claims a second, one run of 15 s had 1,896 and 2,423 ms from receipt to call. Segments keep their interval of 2 s. Only an operator's decision, the
upgrade and a lost majority add one.

## Receipt latency at 20,000 claims a second

On a quiet 32-core AMD EPYC, receipts had become slower. Cells list three alternating runs of `taskset -c 12-23 quorate bench --node-cpus 0-11 --rate 20000 --duration 60s`,
in ms. The first run of `9722a29` had a noisy host.

| Build | p99 | Single p50 | Single p99 | Cross p99 | CPU a claim, µs |
|---|---|---|---|---|---|
| `9722a29` | 51.0; 27.8; 26.9 | 11.0; 7.1; 6.8 | 36.0; 18.0; 17.3 | 87.2; 43.1; 40.3 | 550; 513; 509 |
| `4c5d5452` | 34.7; 31.6; 39.3 | 8.3; 8.5; 8.9 | 29.1; 26.4; 33.3 | 54.0; 47.6; 63.4 | 530; 528; 537 |

There were two suspects:

- **Uneven load.** At 1.25 times the rate of creation, a partition sends nothing for a fifth of each interval, and a quarter more in the rest, while the nodes already use 10.3 of 12 cores.
  At 1.02, the pacer is a jitter buffer: it holds the longest recent wait as a constant delay, and shortens that by 20 ms a second.
- **Older intents.** An intent is now beyond the newest 256 when it is loaded, which takes an ordered scan, and may have left the write buffer when its result is applied.
  In a profile at 4,000 claims a second, the scan took 0.6% of the CPU time. The variant read the newest 32,768 intents by key, and admitted intents to the read cache.

The same command with `--duration 18s`, on a noisier host, with the variants in turn. Every run passed its checks.

| Build | Calls in 20 ms: p1 | p10 | p99 | Receipt p99 | Single p99 | CPU a claim, µs |
|---|---|---|---|---|---|---|
| `9722a29` | Not counted | | | 76.7; 35.5; 46.2 | 58.1; 22.9; 29.5 | 555; 529; 543 |
| Factor 1.25 | 0; 0; 0 | 117; 117; 116 | 482; 459; 477 | 50.1; 28.0; 35.4 | 41.8; 22.9; 29.6 | 546; 534; 536 |
| Factor 1.02 (chosen) | 141; 182; 171 | 239; 242; 241 | 403; 404; 393 | 34.2; 40.8; 23.8 | 28.7; 34.8; 19.2 | 537; 547; 521 |
| Factor 1.02 and cached intents | 190; 172; 188 | 239; 238; 247 | 405; 392; 380 | 36.4; 28.8; 21.5 | 29.7; 23.6; 17.3 | 551; 535; 521 |

The factor evens out the calls in every run, and adds 17 to 84 ms to the median delay from receipt to call. In a simulation, the longest time without a call fell from 402 to 45 ms.
Its gain in receipt latency is within the spread of these runs, and one run was worse. The cache's gain is within the spread too, and it needs a special case in the storage layer, so it was dropped.

The pacer also kept the delay of an archive outage, up to its limit of 4 s, for four times the outage's length, which the new factor would have made 50 times. A wait of 4 s now resets it.

The [final comparison](#the-final-comparison) had a receipt p99 of 28.8, 29.9 and 23.1 ms, against 66.1, 31.7 and 32.5 ms for `9722a29`.
The single-partition p99 was 23.6, 24.8 and 19.2 ms, against 50.8, 20.0 and 20.6 ms. No cause of that remainder was established; the older intents are still a suspect.

## The final comparison

`taskset -c 12-23 quorate bench --node-cpus 0-11 --rate 20000 --duration 30s`, from plain `go build`, alternately on one 32-core AMD EPYC virtual machine with a
directory archive. Every run passed its checks. The host took CPU time from the release's first run.

| Commit | p50, ms | p99, ms | Single p99 | Cross p99 | CPU a claim, µs |
|---|---|---|---|---|---|
| `3797c47f` | 9.3; 9.1; 7.5 | 29; 30; 23 | 24; 25; 19 | 42; 44; 35 | 538; 537; 514 |
| Release `9722a29` | 11.4; 8.2; 8.6 | 66; 32; 32 | 51; 20; 21 | 121; 47; 48 | 549; 530; 532 |

Cross-partition claims are faster than in the release. In two runs, the p99 of single-partition claims was about 4 ms above that of the release's undisturbed runs.

A payout waits for the archive. From its receipt to its gateway call, p50 was 0.80; 0.81; 0.80 s, p99 was 2.4; 2.4; 2.5 s, and the maximum was 2.6 s.
