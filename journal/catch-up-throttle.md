# Throttling catch-up and snapshots

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/catch-up-throttle.md` shows describe commit 9f5161b, which was reverted. Its fix of rebuilds is in the product again: [bugs/K11.md](bugs/K11.md).

## Problem
A node's return raised p99 up to twenty times ([scale.md](scale.md)). Each leader sent a returning follower 1 MiB at once and more with each
acknowledgement, which it applied as fast as its cores allowed. For snapshots, each healthy node read one state and hashed three others, at a
core or more each, whatever its load.

## Options
| Option | Verdict |
|---|---|
| Idle priority for those threads | Not built. A starved thread holds a Go processor and Pebble's locks, and delays every collection. |
| The follower pauses between batches | Not built. A hot partition that needs most of a core would never catch up under a fixed duty cycle. |
| The leader delays acknowledgements | Not built. It needs no queue, but the first window passes whole: 64 MiB for 64 groups. |
| A pause in proportion to each chunk's read time | Not built. Readers work ahead on other goroutines, so that time says little. Chunks are paced by bytes. |
| On or off, by idle time | Not built. It would alternate between the floor and saturation, and p99 counts the latter. |
| **The leader sends a multiple of its own commit rate, which rises additively and halves** | Built. The floor of twice that rate finishes by construction. |

## Counts
In the simulator, with a follower cut off for 4 s and no idle CPU time, its catch-up took 22 ms unthrottled and about 4 s throttled.
With idle time it took under 2 s, and when the quorum needed the follower the next commit came within 300 ms.

The effect on p99 is not measured. Four alternating runs of `--scenario failover --faults kill` at 6,000/s, at a load average of 80 to 140, had
a normal p99 of 52 to 102 ms, and after the return 1.7 and 2.0 times that without the throttle, and 2.0 and 2.3 times with it. That shows no
gain, and is within their noise. The threshold of 35% and both floors were chosen from the [rebuild's roofline](rebuild.md#roofline), and not tuned.

On the same saturated machine, and so at the floor, a wiped replica of 74 MB was current after 10.8 s at 3,000 operations a second, with a p99
of 2.0 times the one before. That is 7 MB/s, against 50 on an idle machine before the throttle: the price of the floor. One run.

## What failed
The first version left silent peers out, since nothing reaches them. A peer is silent at the last tick before it returns, so its
whole first window passed unthrottled.

## Measured on five machines, and removed for the log

Five 8-core machines, 64 partitions, 25,000/s. One node was killed, and returned after 15 s. Cells are the single-partition p99 of the
first two 5 s intervals, and of the two after the return, in ms.

| Throttle | Before | After the return |
|---|---|---|
| On | 27, 32 | 44, 38 |
| On | 34, 29 | 47, 38 |
| On | 52, 26 | 34, 31 |
| On | 24, 29 | 31, 30 |
| On | 31, 27 | 47, 38 |
| Off | 32, 36 | 36, 37 |
| Off | 31, 28 | 41, 38 |

A return costs at most 1.6 times the normal p99 either way, so throttling the log gains nothing, and it was removed. `45af90f` has it.

For snapshots it does gain, and stays. With the node's disk wiped after about 15 s of that load, the worst 5 s had a single-partition p99 of
74 and 61 ms with the throttle, and 97 and 107 ms without; the normal one was 33 to 52 ms. Two runs each, alternately. With the throttle, p99 took
about 10 s longer to return to normal.

## One floor that rises

Uploads had a floor of 16 MiB/s and hashes one of 48, which suits only four senders at once. The last partition of a rebuild, or all of them
if one node leads most, went at a quarter of the node's budget. Both now share 64 MiB/s, with one scheduled chunk for each reader. On a loaded 8-core machine that
took 11% of the process's CPU time, or 0.55 cores. During a rebuild at 25,000 commands a second, most of the machines are under 35% idle, so the floor is the rate.

Each chunk of a hash also passed through the raft loop twice, so that loop's queue could hold the rate below the floor. That was found by reading, and not measured.
Chunks are now scheduled on the loop that reads them.

The throttle used to end 262,144 entries after the snapshot, which is 45 minutes for a typical partition. The floor now rises by 64 MiB/s for each 512 MiB
of log that the snapshot retains beyond `log_bytes`. Only a test has reached that: the [large runs](large-state.md#results) sent their largest partition in about the time that `log_bytes` lasts.

## Leadership during a rebuild

A node takes back the leadership of each group 2 to 4 s after that group is current, while its other groups are still being rebuilt. The senders measure only their own
idle time, so I expected the receiver's groups to set the tail. An experiment made a node decline leadership until 2 s after its last download.
Four rebuilds alternated in [one run](large-state.md#results); the cells are the p99 of each 30 s of a rebuild, on partitions that kept their leader, in ms.

| The receiver | First rebuild | Second rebuild |
|---|---|---|
| Declines | 67, 91, 78, 69 | 75, 135, 72, 81, 78 |
| Leads | 111, 76, 80, 76 | 87, 77, 62, 48, 47 |

That shows no gain, so the rule was not added. It was one condition in `acceptsLeadership`, and has no commit.
