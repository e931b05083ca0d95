# The tail of dedup collection and of a drain

## Problem

Five nodes at 50,000 commands a second had a p99 of 2 to 5 s in the last three of eight minutes, while dedup records were collected.
On 15 machines, apply loops stalled for over a second while a backlog of payouts drained.

## Method

A temporary build logged each checkpoint's phases and reads, and each wait of an apply loop for one. One node, the generator and the stub shared four cores of a busy machine, so counts compare and times do not.
The drains had 16 partitions, a quarter of the row cache, a sixteenth of the key filters, a retention of 60 s and bulk payouts. The stub was stopped for 70 to 75 s.

## What the runs showed

**Collection with a short retention is cheap.** At 20,000 a second, it raised the checkpoints' range deletions from 0.5% to 1.2% of a core, and their longest time from 279 to 368 ms.
A run on 15 machines showed no tail in 130 s of it either. The five nodes' tail also began a minute after their collection had. Its cause remains unknown; no run here reached their 18 million claims.

**A drain overloads the one loop that writes checkpoints.** A result deletes an intent and updates a claim that has left memory, and the checkpoint read both from Pebble again for the state hash.
At 15,000 a second, that loop fell 160 MiB behind. Each group whose checkpoint was then due wrote it on its apply loop, for 1.4 to 2.5 s, and the node logged it as stalled.
Stacks from the 15 machines show the same for periodic checkpoints, and for the comparisons that follow a region's loss.

## Changes

| Change | Its own gain |
|---|---|
| A write takes its previous value from the group's last 16 reads of Pebble | A drain of 750,000 payouts read 629,000 and 678,000 rows in its checkpoints, instead of 1,277,000 and 1,320,000. In two adjacent runs, those took 3.6 s of CPU time in 20 s instead of 6.5 s. |
| A periodic checkpoint is omitted while the commit loop is behind, and after a snapshot. A snapshot never writes its own checkpoint on the apply loop. | By test only. The limits on dirty bytes still slow the apply loop down. |
| Protocol 5 collects at least every 5 s | At the default retention, one deletion has 5 s of records instead of 590 s. At peak those were an estimated 500 MB on the hottest partition, past the 256 MiB at which the state hash is dropped. By test only. |
| A point read tests each range deletion of a table, not their hull | By test only. A flushed table with the deletions of two groups sent every read between them to Pebble. |

**The drain's p99 did not improve at 10,000 a second.** Its worst 10 s had 642 and 3,174 ms, against 335 and 572 ms before; in the run with 3,174, unchanged code took up to twice its CPU time.
The drain saturates the four cores, and neither build wrote a checkpoint on an apply loop for long at that rate. The run at 15,000 was not repeated.
One new run also had a p99 of 0.9 s before its drain, without any wait for a checkpoint. It is not explained.

**A second comparison attributes that to the machine.** Today's code ran with and without these changes, and the counts cover the 45 s after the stub's return.

| Pair | CPU time of the node, with; without | Read calls, in thousands | Worst p99 of 10 s |
|---|---|---|---|
| In turn, 10,000 a second | 90; 92 s | 940; 1,416 | 0.5; 1.1 s |
| In turn, 10,000 a second | 72; 88 s | 872; 1,333 | 100; 2.2 s |
| Together on the same cores, 5,000 a second each, default retention | 40; 40 s | 385; 570 | 3.2; 7.8 s |
| The same, beside tests | 39; 39 s | 370; 522 | 25; 26 s |

The bytes allocated were within 4%, except in the run with 100 s, which did less work. The machine's load was about 100 then, the node logged that its process stalled, and unchanged
range deletions took over ten times as long for each byte. The generator repeated each refused call, which prolonged that overload. No pair shows a gain in CPU time.

The last two changes come from reading the code, and neither was seen in a run.

## What failed

- Storing the previous value with the write removed only a third of the claims' reads. A drain undoes and redoes the uncommitted entries whenever it moves deleted intents to the rows, which lost the value. It is now a clean row, which the undo restores.
- I expected the collection's range deletions, or their tombstones, to be the cause. They are not, at these sizes.

## What remains

- A checkpoint still reads each deleted intent. Those reads are in order, at about 2 µs each.
- The scans of a backlog's intents take a tenth of a node's CPU time in a drain, half of it for Pebble's seeks.
- A snapshot waits for its own group's previous checkpoint, since a group has one frozen write set.
- The end of a job over an index, and a decrease of the retention, still delete one large range.
