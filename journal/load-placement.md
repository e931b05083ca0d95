# Placement by load

[One controller](leader-placement.md) has since replaced these rules.

## Problem

Balancing counted replicas and leaders ([placement.md](placement.md)). One partition of 64 has a tenth of all commands, a leader needs two to three
times a follower's CPU time, and equal virtual machines differ in speed. The danger is a hot leader that overloads whichever node it is moved to, for ever.

A move now also needs a [measured delay](leader-latency.md#placement-by-load). The runs below precede that.

## What is measured

| Option | Verdict |
|---|---|
| The process's CPU time | Misses the kernel, tunnels and stolen time: 36% of a machine that was 82% busy. The rest would seem to stay behind, so every move would look good. |
| Commands a second | Cannot oscillate, but sees neither a slow machine nor a costly handler. |
| **The machine's busy share, divided among its replicas by their execution time** | Chosen. At most three times the process's own share is divided, so that a light leader can leave a machine that another program fills. |

The first two were rejected on paper. Nodes on one machine all measure the same share, so nothing moves between them.

## Why it settles

A move must leave its destination 15 points below its source's present load. Each rule was removed in turn, under the tests of
`internal/protocol/topology/load_test.go`, whose measurements have 25% noise.

| Without | Result |
|---|---|
| The margin | 40 moves in three minutes on an evenly loaded cluster, instead of none |
| Charging the destination the leader's whole cost, not only the excess over a follower | A lone hot leader moves 4 times in ten minutes, instead of never |
| The marks that keep balancing by count away | It refills the relieved node, and groups return to placements that they had left. |

If the estimate is always wrong, the doubling cooldown leaves 6 moves of a group in the first hour.

The marks do not expire. If they did, counts would undo the placement every night, and load would redo it every morning.

The convergence test has 6, 12 or 24 nodes, up to 1.5 times apart in speed, and a true leader cost of 1.5, 2.5 or 5 followers. It draws 27 Zipf loads, each for 30 simulated minutes.

| Busiest node before | Loads | After 15 minutes | Changes until then |
|---|---|---|---|
| Below 60% | 4 | The same | 0 |
| 61 to 70% | 7 | 59 to 70% | 0 to 3 |
| 72 to 100% | 13 | 54 to 80% | 3 to 14 |
| 100%, with a hottest leader that needs most of a node by itself | 3 | 100% | 0 to 6 |

The second 15 minutes had 5 changes in all. No group returned to a placement that it had left under the same load.
In 1,000 simulator seeds with faults, 605 leaders and 170 replicas moved by load, without a violation.

## On separate machines

Eight two-core virtual machines, 8 partitions of three replicas, 3,500 operations a second with 60% on one partition, 280 s. One run; every answer was checked.

| Time | Move | Source's machine |
|---|---|---|
| 26 s | A leader leaves the hot partition's delegate | From 68% to about 58% |
| 66 s, 127 s | The hot leader's two other replicas leave | From about 72% to 68% |
| 127 s | By count: the second destination now had two replicas more than another node, and passed on its hottest | That node rose from about 50% to 55–75% |

The last move was a fault of the first version, which marked only the destinations of leaders. Every destination is now marked, and the tests forbid a move by count after one
by load. The run was not repeated. Nothing else moved, and no move showed in p99 or in the longest stall. p99 was 18 to 36 ms before the first move and 15 to 27 ms after the last, but it also reached 59 ms
between them, so the run shows no gain in latency.

## Limits

- A lone hot leader does not look for a faster machine. A follower's cost says too little about its cost as a leader, and a trial is an oscillation.
- The control group does not move by load, and memory and disk are not weighed.
- A saturated machine reports 100% however great its demand is, so its relief can take several rounds.
