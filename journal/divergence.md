# Divergence detection

## Problem

Followers reported their root every 20 ms, and only to hold back payouts. A test with one wrong row on the leader
showed what that left open: the leader returned the result 42 with a receipt, where the majority had computed 1.
A diverged leader could also send a wrong transaction outcome, which the other partition would commit on all its replicas.

## Options

| Option | Catches | Cost |
|---|---|---|
| Compare roots periodically, and rebuild | Every difference, after wrong receipts have left | Almost none |
| Checksum each row | Flipped bits, but no bug in the sandbox or the state machine | A hash for each read and write |
| Followers execute before the commit, and acknowledge with their root | Everything, with no added round trip | Speculative state that can be undone; not built |
| **Hold outputs until a majority has the same digest** | Every wrong receipt, message and intent | One round trip and one message for each follower and entry |

The root alone was not enough: a replayed receipt and a channel message add no leaf. The digest covers those too,
and is a running value, so one comparison covers all earlier entries and a lost report needs no resend.

One agreeing follower would be faster than a majority. But a follower that installs a snapshot copies the leader's wrong rows, and then agrees with it.

No replica tells another to rebuild. Each decides from a majority's digests, so a diverged leader cannot wipe its followers.

## Cost

`quorate bench --node-cpus 12-23 --rate R --duration 4s --warmup 1s --members 20000 --providers 4000`, alternating
`9b7ff78` (before) and `3f79ae5` (after). The 32-core machine had a load average of 73 to 83 from other work, so these
runs show no more than that CPU time did not change much. The cost in latency still needs an idle machine.

| Rate | p50 before, ms | p50 after | CPU a claim before, µs | After |
|---|---|---|---|---|
| 1,000/s | 3.8, 5.4, 9.4 | 5.0, 9.8, 11.7 | 5,027, 4,821, 3,384 | 5,052, 4,363, 3,838 |
| 8,000/s | 14, 418, 42 | 76, 38, 331 | 945, 739, 681 | 665, 776, 702 |

Counting unconfirmed entries against the three proposal slots would have shortened the pipeline, so they have their own bound.

## State that differs without changing a root

| Option | Why not |
|---|---|
| A digest of every write | Finds no row that changes after it was written |
| An incremental hash of the whole state | Needs the old value of every write, and has the same gap |
| A scan protocol between replicas, at an agreed index | A second comparison protocol |
| **Scan a bounded range inside an entry, into the digest** | Chosen. The logged checkpoint paces it, so it adds no entry. |

One cursor would chase the end of the dedup records for good, as they grow faster than it moves. Five ranges have their own cursors.

## A snapshot spread the fault

The simulator corrupted a leader whose lagging follower then needed a snapshot. The two copies outvoted the correct
replica, which was rebuilt from them. The first response was to make the fault wait for equal applied indexes; that hid the bug.

| Option | Verdict |
|---|---|
| Send a snapshot only from a confirmed index | Misses a wrong row that no command has read yet. |
| A restored replica is no witness until it has been compared | Needs a durable mark and a second quorum rule. The wrong copy exists, can lead, and can be copied again. |
| Hash the whole state in one entry | Blocks every apply loop for seconds. |
| **Withhold the last chunk until a full scrub is confirmed** | Chosen. No wrong copy is installed, so the quorum rule stays. |

Waiting without a timeout would stop a group of three for good once one machine is dead and the other follower lags. So 10 s
without a confirmation release the snapshot, unless a replica is known to differ. One against one cannot be decided at all:
the partition stops, where it used to pick the leader's state.

At `cf5a8a2`, with the stricter fault, seeds 0 to 799 pass: 153 divergences, of which 18 needed the operator. With the gate
disabled, 4 of seeds 0 to 299 fail, three with a wrong history in the archive. The cost of the pass under load is not measured.

## Checks

With the hold removed, the simulator's fixed seeds fail in the fault `divergence`.

The first injector corrupted the next 64 rows. Detection took one entry, so the rest hit the rebuilt replica, and the
test counted a second rebuild. It now corrupts one entry.

## A logged query escaped the digest

Simulator seed 102166 at `81de9e7`, one of 3,066, failed P5: a query over two partitions returned a row with a flipped bit. Its
home was also its decider, so the result was in no channel message, and a query has no leaf. The digest assumed that the root
covers every answer that is not a replay. It now includes the results of logged queries.

## A comparison outside the log

The gate left two wrong results. A diverged leader's snapshot spread after 10 s of silent voters, and a backup compared no row.
Its full scrub also [limited the rebuild](rebuild.md).

| Option | Verdict |
|---|---|
| Install without a comparison, but let that replica confirm nothing | No answer could be confirmed either, so the group would still stand still. |
| A log entry marks the position to hash | It cannot commit when the quorum needs the receiver, which is the case that matters. |
| Accept two equal digests of five after a timeout | Two replicas with the same fault are within the fault model. |
| **The leader announces its commit position, and waits without a timeout** | Chosen. It needs no commit, and covers the ledger, the control group and backups. |

The price is that a group with one dead machine of three, and a follower that needs a snapshot, waits for an operator. A second
restart already had that price.

Without the timeout, three cases would deadlock although every machine runs. Each has a rule and a scripted test:

- After a wipe, the leader can hold the only copy. A voter that needs a snapshot is therefore not waited for. A majority has held every
  compacted entry, so too few witnesses imply lost disks, and a wrong leader would be one fault too many.
- A restarted witness needs a commit to rejoin. The leader leaves its epoch, so that a cold start admits it.
- A witness has applied more than the winner of a cold start knows to be committed, and cannot go back. It takes the leadership.

A backup could have read the leader, which knows the position first. But its seal compares a follower's audit root with the leader's, and
would then have compared nothing. So a follower owns that comparison, and asks the leader only for the position.

The first version let the receiver take part too. It reached the position by installing the snapshot, and spent a core on hashing it again
while it caught up. A replaced state now reports that it has missed the position.

A backup now makes every replica read its state. With 64 partitions, 62 MiB and 1,000 operations a second, at a load average of 30 to 50,
`4da200c` took 1.2, 1.9 and 1.6 s with a p99 of 44, 149 and 108 ms. The comparison took 3.9, 1.4 and 1.5 s with 263, 57 and 82 ms.
That is too noisy to show the cost.
