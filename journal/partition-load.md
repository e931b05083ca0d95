# Measuring a partition's load and busiest entities

## Problem

The console counted the commands that a partition answered as their home. The partition of a hot provider mostly decides other homes' commands, so it looked idle.
Nothing named the entity, or gave a partition's size. Striping needs the same detector, within seconds.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where to count | The leader's requests | Misses decided commands, sends and jobs. |
| | **Each leaf, and the writes that follow it** | Chosen. One place sees every committed command on every partition that it touches. Rejected commands count, but write no entity. |
| Entities | A map of all | A map insertion for each write, and memory that grows with the members. Not built. |
| | Count-min sketch | Needs a heap beside it to name entities, and overestimates, so even load would show false hot spots. Not built. |
| | One command in 16 | Saves at most 0.1 µs a claim, and sees nothing at low rates. Not built. |
| | **Space-Saving with 32 counters, reporting the guaranteed count** | Chosen. It never overestimates. |
| Who counts | The leader | A new leader would have no figures for seconds, and leaders move when a partition becomes hot. |
| | **Every replica** | Chosen. |
| Rates | Cumulative counters | Every reader would need two samples from the same leader. |
| | **Two windows of 2.5 s** | Chosen. A hot spot that has moved is gone after 5 s. |

`BenchmarkRecordClaim` took 131 ns for a claim with two entities, on a busy machine, and allocates nothing. That is 0.3% of the 44 µs that a claim costs a follower.
Collecting the IDs in the state machine was not timed by itself.

## Hot

A partition is hot when it executes for half of the time. Its leader's loop also proposes and replies, about a fifth as much again, and that is not measured.
The rate cannot say it, since handlers differ. The measure is elapsed time, so a machine whose processors are saturated makes its partitions look busier.

## Size

The size is the storage engine's estimate of the files, so it omits what has not been flushed. A partition with 53,000 new leaves still showed 0.0 MiB, beside one with 233,000 and 68 MiB.

## For striping

`PartitionStatus.load.busiest_entities` has up to five entities with their rates. On the apply loop, `Meter.DescribeLoad` returns the same.
A claim writes two entities, so 32 counters are certain to find one that a sixteenth of a partition's commands write. Only writes count: an entity that is locked and read, but not written, is not seen.
