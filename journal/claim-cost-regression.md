# Why the fifth release made a claim dearer

## Problem

At 30,000 claims a second, a claim cost about a fifth more CPU time at `0ce8378c` than at `3cee434d`. [An earlier comparison](tail-at-full-size.md#must-not-regress) had shown no rise up to `81e2eb93`.

## Method

Alternating runs of one commit differ by up to a fifth, even on an idle machine. So several five-node clusters ran **side by side** on the same 26 cores of an otherwise idle 32-core EPYC virtual machine,
and shared whatever its host did. The ratio of two builds then repeats within about 1%, or 3% at worst. Such a cluster is far from its capacity, so its cost for a claim is higher than alone. Every run passed its checks.

```sh
for build in old new; do
  taskset -c 26-31 bin/$build bench --node-cpus 0-25 --rate 10000 --members 40000 --payouts bulk --duration 14s --warmup 3s &
done; wait
```

## Causes

| Five clusters at 8,000/s each | CPU a claim, µs | Over `3cee434d` | What is new |
|---|---|---|---|
| `3cee434d` | 486; 456 | | |
| `5669f751` | 483; 465 | 1% | |
| `81e2eb93` | 497; 470 | 3% | Not traced |
| `33ed696a` | 524; 491 | 8% | Every payout's result runs its callback. |
| `e1c819b7` | 534; 506 | 10% | Each load marks its cache line, and the claims module reads its caller. |

`0ce8378c` cost 7% to 10% more than `3cee434d` at 6,000/s, and 14% to 17% more at 10,000/s. There was no single cause.

## Changes

| Change | Its own gain |
|---|---|
| [A declared update defines its results](declared-updates.md) | 3% to 6% side by side, in six rounds |
| An exact duplicate needs no scan | The scan was newer than `0ce8378c`. It took 27% of the apply loop in `BenchmarkApply`, whose workload has duplicates, because a scan sorts the unwritten rows. `quorate bench` sends none. |
| Two allocations fewer in the guest | 3.4%; 2.2%; 3.5%. `GetCaller` grew a list. The build's check of package state moved a claim to the heap, as the receiver of a method value; that too was newer than `0ce8378c`. |
| [Results keep pace](result-rate.md); [two delegations removed](removed-optimizations.md) | None in CPU time |

| Result | `3cee434d` | `0ce8378c` | `a56338a0` with the guest's change |
|---|---|---|---|
| Side by side at 10,000/s each, µs | 478; 421; 410 | 556; 483; 475 | 518; 455; 441 |
| Alone on ten cores at 30,000/s, in turn, µs | 287; 239; 248 | 293; 275; 279 | 277; 260; 262 |
| p99 there, ms | 63; 30; 29 | 64; 36; 45 | 46; 32; 33 |

**About half of the rise is gone.** A claim costs 0.93 of the fifth release's time, and still 1.08 of the fourth's. The marks of cache lines are 2% of that. Features since then add about 1%, such as the count of
each partition's busiest entities. The rest is spread over larger rows, the caller's host call and a longer reset, and no function has 1%.

A later series compared `0ce8378c` with `d375cc65`, which also has the log of reads, the load meter and the new point reads. It ran in turn on an idle machine, in trials of 20 s, and all checks passed.

| Five nodes on ten cores | `0ce8378c` | `d375cc65` |
|---|---|---|
| 30,000/s: µs a claim | 285; 298; 296 | 261; 285; 266 |
| Its p99, ms | 46; 62; 76 | 33; 49; 35 |
| 20,000/s: µs a claim | 355; 334; 334 | 328; 314; 332 |
| Its p99, ms | 29; 26; 29 | 25; 23; 31 |
| The longest gap of three killed leaders, on 24 cores, ms | 76; 80; 66 | 67; 76; 104 |

## Where the time goes

One profile of all five nodes at 30,000/s on ten cores, for 20 s, of the last column's build. The kernel counted 242 µs a claim, which is 7 of the 10 cores. The median command took 14 ms, and the p99 was 30.

| Stage | µs a claim, on five nodes |
|---|---|
| Guest code | 37 |
| Host calls, with their reads of the store and the codec | 29 |
| Entering, checking and resetting the guest; the rest of a run | 12; 5 |
| A command's leaf; its writes | 11; 11 |
| Payout results | 11 |
| Planning; the end of an entry | 5; 6 |
| Dedup, transactions and the rest of an entry | 24 |
| **Applying entries** | **151** |
| Only on the leader: client streams, proposals, answers and gateway calls | 10 |
| Checkpoints; the archive | 13; 4 |
| Go's scheduler | 9 |
| Raft, the log, sockets and all else | 43 |
| **Total** | **230** |

The limit is about 85 µs: what a standalone engine needed for the same rows, hashes and replication. The nodes compute for 70% of the time, and are otherwise idle at this rate. With 64 partitions instead of 8,
one run at 25,000/s on 12 cores took 468 µs against 374. The difference is spread over the fixed costs of entries, Raft messages, sockets and allocation, and merging positions is 3 µs of it.

## What stands in the way

Applying is two thirds of the cost, and every replica must do it. Its profile is flat, so each remaining idea is worth 2% or less:

| Idea | Bound | Why it is not built |
|---|---|---|
| Mark cache lines only in a second run of a long handler | 1.5%; 2.6%; 2.4% side by side, without any marks | The counts must stay exact, so each module would need a second compilation, and each long run a restart. |
| Rows by slot instead of by name | `openRow` is 4.3 µs in all | It must still build each key. |
| No check of results and payloads on followers | 1.9 µs | That check decides outcomes. |
| Shorter dedup records | 3.2 µs in all | A new stored format. |
| A payout's result leaves its claim's row unchanged, and no row for an effect key | About 5% in a prototype; a result is now 11 µs in all | It changes how lists, expiry and lost payouts find a payout, and so belongs with the striping of ledgers. |
| `-gcflags=-l=4` for modules | 3% of the apply loop in a prototype. Here nine runs of `BenchmarkApply` spread from 25 to 43 µs with it, and from 26 to 43 without. | No gain beyond that spread. |
| Trap exits out of line in wazero | 5% of the apply loop in a prototype | No release of wazero after 1.12.0 has it yet. |

## Wrong guesses

- That the callbacks were the whole rise. They were a third to a half.
- That `runtime.asyncPreempt`, with up to 45 µs a claim, was a cost. It showed only in profiles of saturated cores, so it is probably the time of whatever had been descheduled.
- That many copies of `BenchmarkApply` on cores of their own could resolve 2%. Copies of one build differed by half.
