# The hottest partition

## Problem

On 15 machines, partition 0 [gave way first](where-the-time-goes.md#at-100000-a-second) while its leader had idle cores. Without region a, its quorum was 65 ms away and it had a backlog of payouts.
It was then beyond its capacity at 4,700 commands a second, with a p99 of 9 s.

It is hot because of the workload: the first of 40,000 providers gets 8% of the claims, and members are drawn from their provider's partition. That one ledger is in five of six of its commands.
The workload starts no job and no matching, so those duties of partition 0 add nothing to these runs.

**All timings here are from four cores of a busy machine,** shared by the nodes and the generator. They use `quorate bench --partitions 1 --cross-partition 0 --members 30000 --providers 4000 --payouts bulk`.
`--provider-skew 3` gives one provider 83% of the claims.

## 1. Execution on append (`5525c839`)

The limit of 1 MiB was meant for one large entry, but counted all of a group's uncommitted writes: throughput times round trip. Above it, a replica executed at commit, and so its digest took a second round trip.
It resumed only once no skipped entry was in flight, which took up to 1.2 s.

| Option | Verdict |
|---|---|
| A larger limit for each group | 128 groups may each use it, so 8 MiB would be 1 GiB. |
| **Permits count one entry. The uncommitted writes are charged to the node's 128 MiB, and a charged group continues while half of that is free.** | No bound of the node grows. The other half is for groups that have nothing in flight. |
| A share that shrinks with the free memory | Not built. It differs only while groups without a majority hold 64 MiB, and the others then execute at commit, as before. |

Entries that meet a full overlay are kept, and executed with the next append.

| Three nodes, 25 ms; one run each | Before: p50; p99 | After |
|---|---|---|
| 6,000/s | 31; 40 | 32; 41 |
| 10,000/s | 73; 166 | 31; 44 |

The simulator has no `EntryMemory`, so only the tests of package `replica` defer an entry.

## 2. The window (`3a00f26b`)

The window took any latency beyond the round trip for a queue, and closed to a few entries, however small. A slow link or follower is no queue, and fewer entries do not shorten it.
An entry now counts as its part of a full one. The window is thus throughput times round trip, plus 256 to 512 items. Within one data centre it is unchanged.

| Slowest request in `flow`'s model, 25 ms, in ms | Counting entries | Counting items |
|---|---|---|
| Four partitions at a third of the capacity, on a link that adds 30; 60; 100 ms | 92; 173; 265 | 61; 91; 131 |
| Three times the capacity, on 1; 8; 21; 64 partitions | 189; 796; 1,043; 1,557 | 189; 757; 837; 1,382 |

Goodput stays above 96%. This change was not timed on processes.

| Other option, not built | Why |
|---|---|
| Keep the greatest recent product of rate and round trip, as BBR does | It keeps 64 windows open for its whole memory at the start of an overload. |
| Count only the entries that are older than a round trip | Each opening admits a burst of 32 full entries. |
| An entry for channel batches alone while the window is closed | It would wait behind the same entries, and a release opens the window within one entry's time. |

**Wrong guess: that channel batches waited behind new commands.** They always preceded those. They shared a queue and a limit of 128 with the payout results, of which there is one for each claim. They now have their own limit.

## 3. Workers

The apply loop's time at 15,000/s, on one node, from one profile. Guest code has no Go stack, so its part on the loop is an estimate.

| Part | µs a claim |
|---|---|
| Guest code | 8 |
| Host calls, and the workers' copies and validation | 11 |
| Planning, leaf, rows and dedup | 10 |
| The payout's result | 5 |
| Only on the leader: reading and encoding payouts; replies | 4; 2 |
| **Total** | **40** |

That is a roofline of 25,000/s, and the leader's own duties are a seventh of it. Archiving and checkpoints already run beside the loop. No function has more than 6% of its time.

**Wrong guess: that the workers helped.** Commands that share an entity run on one worker, so the partition paid for copies and validation and got no parallelism. Claims' handlers have also become too short for it.

| Receipts a second of 28,000 offered, one node | Always workers | Never | Whichever is faster (`a6b20411`) |
|---|---|---|---|
| Skew 3 | 23,798; 19,891 | 25,071; 28,727 | |
| Skew 2 | 20,168; 18,063 | 23,870; 25,701 | |
| Skew 0.99 | 21,791; 22,855 | 24,931; 27,791 | |
| Skew 3, a second series | 19,142; 20,627; 22,450 | | 28,215; 25,826; 26,344 |

Workers were not removed: a long handler on a machine with idle cores should still gain, which four cores cannot show. A rule by fuel and by the longest chain would need a model of the caches and of free cores,
so the replica times both modes instead. The entry in 32 that samples the slower mode costs 1% here, and 6% where workers are three times as fast.

## 4. Late writes (`b937148f`)

The result of an intent that has moved to the rows deletes a committed row beneath the uncommitted entries, which are undone and repeated for that. With a backlog this followed every commit, so
each entry was rewritten as often as there were entries in flight, and change 1 made those more. Late writes now wait for four times as many commits as there are uncommitted entries.
Writing beneath them in place would cost nothing, but the row table orders its versions and its dirty rows by time.

Three nodes at 65 ms took 6,000/s with skew 3, and resumed their payouts after a pause of 28 s. One run each:

| Build | p50 in the five 2 s of the drain | `FinishEntry` on each node, s in 6 s |
|---|---|---|
| `eea20bed` | 149 to 234 | |
| Changes 1 to 3 | 109 to 125 | 0.50; 0.67; 0.65 |
| With this one | 90 to 97 | 0.12; 0.36; 0.14 |

## What failed: an early worker beside a hot loop

A loop that is ready waits for the shared goroutine for 0.5 ms, and then for the next check. `a1c9a242` woke another worker at once while only loops with recent turns of over 1 ms were running; `f41ba9f6` removes it.
It switched every second, with 8 partitions of which one had half of the claims or more. Cells are medians of the seconds, for the other loops.

| Without; with it | Mean wait, µs | p99, µs | Wake-ups a second |
|---|---|---|---|
| One node, 18,000/s | 519; 428 | 3,399; 3,322 | 561; 720 |
| Three regions, 8,000/s | 230; 244 | 2,420; 2,183 | 472; 663 |

A hot partition therefore costs the others a fraction of a millisecond for each turn.

## Beyond capacity

Three nodes at 25 ms were offered 10,500 claims of 60 to 100 lines a second by `--scenario overload`, in one run each. The second generator reached only 8,444/s, and other changes lie between the builds.

| Build | Goodput | Admitted: p50; slowest | Slowest refusal | `outcome_unknown` |
|---|---|---|---|---|
| `eea20bed` | 6,399 | 196; 405 | 19 | 0 |
| With all four changes | 7,459 | 148; 291 | 22 | 0 |

Four cores cannot offer three times that goodput. With 64 partitions on starved cores, [K26](bugs/K26.md) remains.

## What remains

- At 150,000/s, partition 0 gets 15,500 commands and attempts a second. At the 52 µs that the cluster's machines needed with workers, that is 80% of its loop, before the leader's duties.
- The handlers of one entity are serial. They could run ahead of the leaves and rows on a second core, which would take up to a quarter off the loop. Handlers read the locks and the store that the loop then changes, so it was not built.
- A checkpoint moves a backlog's new intents to the rows on the apply loop, in 35 to 72 ms at 5,000/s.
- At most 32 entries are in flight, which is 80 ms at the shortest distant tick.
- Admission learns what requests write only from [earlier ones](bugs/large_writes_time_out.md).
