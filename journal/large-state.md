# A large state on five machines

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/large-state.md` shows describe commit 9f5161b, which was reverted. Its fix of rebuilds is in the product again: [bugs/K11.md](bugs/K11.md).

## Problem

Short trials on five 8-core machines served 25,000 commands/s with 64 partitions, and 70,000/s at saturation. With 5 million members, `224ac84`
fell from 35,000 to 26,000/s within ten minutes. Restarted on the resulting 21 million claims, less than two days of Nivara's, it served only 20,000/s.
Pebble's `Get` was 43% of a node's CPU time, and a fifth of that looked for dedup records that did not exist.

The key filters should answer those reads. Their budget of 160 MiB was spent in order of arrival, and each filter took room for twice its keys.
So past 40 million keys, the groups that opened last got the minimum of 512 KiB. In a running node the hot group, which grows fastest, found
the budget spent by the 63 others. Tests of a large state had used one partition, which gets the whole budget.

## Options

| Option | Verdict |
|---|---|
| A larger budget | Moves the collapse by days. |
| No dedup keys in the filter, since new IDs sort after the stored ones | Saves about a quarter of the keys. Delayed and retried IDs would reach Pebble, so overload would make it slower. Not built. |
| **Shares in proportion to each group's keys** | Every group has the same rate of false positives, which rises gradually. |

A rebuilt node receives its groups one by one, so the first ones get too much. A Bloom filter can be halved without its keys, by the
union of adjacent blocks, and one with more than 4/3 of its share now is.

## Measurements

Five 8-core virtual machines, TLS, 64 partitions, bulk payouts, 25,000/s offered. One run each, on the same growing data, after a restart of all
nodes. Each run enrolled 5 million new members and passed its checks. Latencies are ranges over intervals of 10 s, in ms.

| Build | Claims stored before, millions | Receipts/s | p50 | p99 single | p99 cross | One node: cores, GiB |
|---|---|---|---|---|---|---|
| `224ac84` | 20 | 20,185 | 232–30,081 | 12,132–164,495 | 11,125–165,020 | 5.9 |
| That, with proportional shares | 24 | 25,019 | 23–35 | 98–222 | 185–371 | 5.4, 1.6 |
| `e439e17`, with `cache_scale` 4 | 28 | 25,007 | 17–21 | 40–76 | 88–164 | 3.9, 3.2 |

In the second row, `Get` still took 27% of the CPU time, now for members' rows: 5 million do not fit the read cache. The machines have 32 GiB, and
no setting could use it. `cache_scale` does. Its default stays 1, which keeps a node within 2 GiB. The third row also has other changes
to the apply loops, so only the fall of row reads from 30% to 5% of the profile is the setting's own gain.

## What remains

- Compaction is 18% of the third row.
- The filters saturate in the end at any size: 2 bytes a key, and 2.6 permanent keys a claim.

The first run had a wrong `lookup_url`, so every look-up got status 404. About 13,000 intents went to review, and its check failed for those alone.

## A node dies and is rebuilt

Two runs of ten minutes at 25,000/s with `cache_scale` 4. One node was killed, and returned with an empty disk a minute later.

| Build | Claims before, millions | p99 of a minute: normal; node dead | During the rebuild | The rebuild |
|---|---|---|---|---|
| `8082097` | 30 | 54 to 71 ms; 105 ms | Up to 112 s, with gaps of 19 s. The checks passed. | 59 of 64 partitions after 10 minutes |
| `503f691` | 45 | 56 to 68 ms; 80 ms | 0.3 to 1.4 s for six minutes. Then two nodes' disks were full. The checks had not finished five minutes later, when the machines were released. | 1 of 64 after 5 minutes, 3 after 9 |

In the first run, a stall made every payout need a look-up, which is a single call. Each opened a connection, up to the configured `max_concurrency` of 20,000.
The nodes ran out of ports and the stub out of descriptors, and the nodes stalled again. A cluster of 300 machines was starting at that time, which may have caused the first stall.
`503f691` grows the pool by at most 32 connections at once; it does not bound the redials of failed ones ([promise-check.md](promise-check.md)). The second run logged 4 opened breakers, where one node alone had logged 362.

### The trace

`fc25118`, with a log line for each upload, hash, relocation and handover, reproduced it on 26 million claims. The p99 of a minute went from
57 to 69 ms to 130, 314, 465 and 150 ms. No partition arrived for 80 s, and 77 of 143 uploads were abandoned before their last chunk. One node's store grew from 6.4 to 11.2 GB
in 140 s. This smaller state did finish, in about four minutes. The chain:

1. **The limit of one upload did not hold.** Raft asked it when a response was stepped, and the upload counted only when the `Ready` was processed, in a later task.
   Heartbeats are aligned, so all groups passed in between: one node began 31 uploads within 2 ms.
2. They shared 16 MiB/s. After 43 s each had sent about 20 MB of its 100 MB or more, and the node's log had reached its 512 MiB.
3. **The log then relocated the retained entries** of every such group at once, each on its raft loop: 6 to 12 MB a group, with one read for each entry. The last copies took 2.2 s.
4. The node lost those groups, by elections and by four handovers for a "slow disk". Each upload ended with its leadership.
5. **A new leader was exempt from the limit.** It knows of no current peer until its first tick, which looked like a group that needs the receiver for its quorum. So the cycle began again.

With 45 million claims, presumably almost no upload fitted between two relocations; that run has no trace. The disks were filled by Pebble, not by the log, which stayed
under 700 MB. A Pebble snapshot covers all groups, and each of about 50 open ones kept its own version of every row that was overwritten or deleted later.

Two of the three first guesses were right, as consequences. `ActiveUploadTicks` added only about one upload every 2 s. The hundreds of refusals of leadership were a false lead:
here, nearly all came from the apply loops of the node that was catching up, which also logs them after a plain restart.

The trace showed one more fault. The node with 31 uploads led half of the partitions, because it was second in every target that it did not lead, and so won every election.

### Changes

| Change | Test that fails without it |
|---|---|
| An upload takes a permit atomically, and holds it through the comparison and the receiver's catch-up. | `TestUploadHoldsItsPermitDuringTheComparisonAndTheCatchUp` |
| A slow receiver gets no second upload for 30 s; other receivers wait 2 s, as before. | `TestUploadWithoutProgressBecomesInactive` |
| The exemption needs a majority that has been missing for a lease. | `TestNewLeaderRespectsTheUploadLimit` |
| Retained entries are not relocated. | `TestRetainedEntriesAreNeitherCompactedNorCopied` |
| A former leader finishes its upload, and the new one waits for it. | `TestTransferFinishesWhileLeadersChange` |
| Followers retain the log too. | `TestNewLeaderHasTheLogAfterAFormerLeadersSnapshot` |
| Retention is bounded in bytes of the node's log. The earlier million entries were hours. | `TestRetainedLogIsBounded`, `TestFollowerBoundsItsOwnRetainedLog` |
| [One floor for uploads and hashes](catch-up-throttle.md#one-floor-that-rises), which rises with the retained log | `TestRetainedLogRaisesTheFloor` |
| A new cluster spreads each leader's successors. An existing cluster keeps its order. | `TestPartitionsOfAFailedLeaderGoToAllOtherNodes` |

They were measured only together, since one run takes 20 minutes of seven machines.

| Option | Why it was not built |
|---|---|
| No handover during an upload | A stalling leader would stay for minutes, and an election would still end the upload. |
| The new leader resumes at the receiver's last key | Every witness would keep its snapshot open for the whole transfer. Only this would survive the sender's death. |
| The receiver admits one sender at a time | It needs a handshake before the comparison. Four senders already finish a typical partition in 8 s. |
| Pebble's file-only snapshots | They keep every table that compaction replaces, of all groups. |

### Results

All but the last change, on 34 million claims and 10 million members: the rebuild took 198 s at 25,000/s, and 70 s on the idle cluster. Each time, 65 groups needed 65 uploads. Under load, five
were finished by a former leader. No store grew more than about 0.7 GB beyond its trend. The p99 of a minute was 162 to 198 ms during the rebuild, which began with the load, and then 144, 107 and 93 ms.
One machine lost 22% to 39% of its time to its host throughout. The run was stopped before its checks ended.

With spread successors too (`a1c810d`), one node was killed and rebuilt four times in 14 minutes, while the state grew from 17 to 36 million claims. The rebuilds took 106, 123, 145 and 161 s, and 260 uploads
for 260 replicas. The p99 of a minute was 45 ms before the first kill, and at most 98 ms. The stub's disk filled in the last minute, so this run has no checks either.
Two of the four had an [experiment](catch-up-throttle.md#leadership-during-a-rebuild) that gained nothing.

### The smallest cluster

`c438c75`, ten minutes at 25,000/s on 20 million claims and 10 million members, half of them active, with a dedup retention of 5 minutes. The hottest partition's first leader was killed after
three minutes, and returned with an empty disk after five. One run.

| Minutes | p99, ms | CPU a claim, µs | Largest node: memory; store, GiB |
|---|---|---|---|
| 1 to 3, normal | 47, 38, 39 | 790, 750, 750 | 4.4; 6.1 |
| 4 and 5, one node dead | 40, 41 | 590, 580 | 4.5; 6.1 |
| 6 and 7, rebuilt in 91 s | 44, 42 | 790, 790 | 4.7; 6.5 |
| 8 to 10 | 34, 33, 35 | 740, 730, 730 | 4.7; 7.0 |

65 groups needed 65 uploads. The generator's own check of every answer had not ended when the machines were released.

`quorate check` ran beside it at 200/s, and **failed `receipts` and `model`**: I had omitted `--dedup-retention 5m`. With that retention added to the saved history's header, `receipts` passes, on 133,721 commands.
`model` keeps 64 findings that are stored in the history, one for each partition; each is a dedup floor five minutes behind its log time, which is correct. The other eight exercised checks passed.

The machines were unequal. Placement by load moved nearly all leaders to the fastest, which sent 60 of the uploads. Equal machines may therefore give a longer tail. This commit also
reads rows faster than the earlier ones, so the lower p99 is not the rebuild's gain alone.

A first attempt was void. I had emptied the archive after the nodes' start, so they rightly refused to write to it, and kept the ledger: 17 GB at 21 million claims.
The rebuild had installed 34 groups in four minutes when two disks were full.
