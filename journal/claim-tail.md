# Which of a claim's milliseconds are waits by design

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

## Problem

On 12 cores at 25,000/s a claim takes 8 to 10 ms at p50 and 30 to 45 ms at p99, where the floor takes 1 and 2 to 4 ms.
**No wait could be removed without more CPU time, so the path of a claim is unchanged.**

## Method

An 8-core virtual machine: nodes on six cores, generator and stub on two, 8 partitions, 50,000 members, bulk payouts. It ran nothing else, but its host did:
the CPU time of a claim moved by half within ten minutes. So a temporary build timed each stage, and switched between variants every 0.4 s.
A change is the geometric mean over 24 to 80 pairs of neighbouring intervals, in percent, with its standard error.

## Stages

A single-partition claim, with slots of 4 ms, as at 25,000/s. Cells are the mean and p99 in ms; one run each.

| Stage | 3 nodes, 6,000/s, 58% of the cores | 5 nodes, 8,000/s, 82% | By design |
|---|---|---|---|
| The generator's delay | 0.2; 1.2 | 0.5; 5.1 | 0.1 |
| The client's batch | 0.7; 2.4 | 1.2; 6.4 | About 0.6 |
| Arrival to proposal | 1.9; 4.8 | 6.0; 32 | About 1.8 for the slot. The rest is the window, behind slow entries. |
| Proposal to commit | 2.1; 6.6 | 16; 44 | |
| Of that, a log frame from queue to sync; an idle sync takes 0.12 | 1.1; 3.9 | 4.6; 26 | |
| Commit to release | 0.03; 0.9 | 0.6; 14 | |
| The response's batch | 0.07; 0.6 | 1.1; 11 | At most 1 |
| **p50; p99 at the client** | **5.3; 12** | **26; 75** | **About 2.6** |

A cross-partition claim waits for two more slots, 1.9 ms each. With spare cores, half of the median is therefore by design; near capacity, a tenth. The stages that grow have no
timer: they wait for a processor or for the shared disk. Five nodes used 4.7 cores at 4,000/s and 4.9 at 8,000/s, since time that is left goes into more and smaller entries.

Two causes of the tail were found, and not removed:

- **Collections.** The median p99 of intervals in which a node finished one was 3 to 78% higher, typically 20%. A mark phase takes about 35 ms of CPU time.
- **Long passes.** A scrub step holds the apply loop of every replica for 2 to 6 ms, twice a second, mostly to select its keys from the unordered write buffer. An archive mark takes a few
  ms for the same reason. These two figures are from profiles on a busy machine.

## Options

Where a cell has several values, each is another load.

| Variant | CPU time | Single p99 | Cross p50 | Cross p99 |
|---|---|---|---|---|
| Channel batches skip the slot (`a41c203`, since removed), at 58% of the cores | +11 ± 1 | -3 ± 3 | -36 ± 2 | -19 ± 3 |
| The same at 74% | +6 ± 1 | 0 ± 4 | -14 ± 3 | -3 ± 4 |
| The same at 82% | 0 ± 2 | 0 ± 6 | -2 ± 6 | -6 ± 6 |
| Slots of 2 ms | +2 ± 1 | +4 ± 7 | -6 ± 6 | +5 ± 7 |
| Slots offset by node | 0; +2 ± 1 | -4; +7 ± 7 | -8; +14 ± 5 | -3; +5 ± 7 |
| Slots offset by partition | +2 ± 2 | +5 ± 6 | +6 ± 6 | +3 ± 6 |
| No pause that a busy node requests | +1; +3 ± 2 | -1; -2 ± 6 | -2; 0 ± 5 | +3; +1 ± 6 |
| No batching of responses, which then take 10 to 21% more writes | 0; +1; +3 ± 2 | 0; +1; -13 ± 5 | +1; -3; -8 ± 5 | 0; -1; -11 ± 5 |
| No batching in either direction | +1; +5 ± 3 | -7; -7 ± 7 | -5; -9 ± 6 | -4; -8 ± 6 |

The first is a real trade-off: 11 to 48% more entries for faster cross-partition claims while cores are spare. It was rejected because it gains least at the peak, and because CPU time for
each claim is also above its target. Its effect on a node whose partitions share slots was not measured.

## Wrong guesses

- Aligned slots make all nodes of one machine compete for its cores and disk at once, so an offset would help. It seemed to in three unpaired runs, and did not in the paired ones.
- The -13% without response batching would repeat. Two longer runs gave 0 and +1%.
