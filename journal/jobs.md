# Jobs

## Problem

A model that tried the product as a new user wrote the same chain of sends four times: a command scans a page, sends one command for each row, and sends itself with the cursor. It needed a
handwritten index to find the entities, had no rate, and raised the live p99 from 104 to 816 ms. A backfill needed an export, because a handler cannot enumerate entities.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who scans | A coordinator, which sends each row | Every key crosses a channel, and the cursor and the visit are in different logs. |
| | **Each partition, for its own rows** | The cursor moves in the entry that makes the visit. No fault can separate them. |
| What a visit is | A callback, as in expiry | It could touch only its entity. |
| | **A send** | Locks, attempts, retries, discards, fuel shares, the caller and cause periods exist. It adds one reference to `Send`. |
| Its request | Fixed at selection, as a send's | A retry after a fix would have the old version's fields of the row, and fall back on the faulty version. |
| | **Built for each try** | It also checks again that the row exists, is in the range and is the tenant's. |
| Pacing | Items that the leader proposes, as for expiry | Queued retries would run without one, also during a payment hold. |
| | **A flag in the entry, and a rate in log time** | A step joins the clients' entries: 22 visits in each at 2,200 a second and a tick of 10 ms. |
| How a module starts one | A host function | It needs changes in the sandbox, the recorder and the replay. |
| | **A send to the target `NAME.control`** | Those, the leaf and the feed already handle it. Earlier releases refuse a target without a handler. |
| Operator's actions | One for each partition, as for a discard | A pause can overtake the run's start. |
| | **Through the owner's channels** | They are ordered after the start, and one partition answers for all. A pause needs partition 0. |
| A visit that panics | Listed as failed, and passed over | A faulty version would pass over a million rows, and the list holds 1,000. |
| | **Retried, with at most 1,024 waiting** | The run stalls, and a fix continues it. The cost: one bad row holds up a schedule until an operator discards it. |
| A version without the job | Fall back on the starting version, as a send does | A rollback would not stop the code that it removes, and a weekly job would run it for good. |
| | **Wait, with an alert** | |

## Rows that move in an index

| Option | Forward, by its own visit | Backward, by a client | Cost |
|---|---|---|---|
| A cursor | Twice, or without end | Missed | None |
| Scan the table, and filter by the index | Once | Once | Every row of the table |
| Store each selected row | Once | Missed | A key for each visit |
| **Also store each row that loses an entry ahead of the cursor** | Once | Once | And one for each such write |

A selected row has an entry in the range at all times, which at first is not behind the cursor. Either the scan reaches such an entry, or a write removes one. No write is seen while an
index is dropped, so each activation restarts the scan, and the stored rows keep it from repeating a visit.

## What reading the code found

- **A receipt precedes its rows.** The home of a transaction applies its writes after the client has the receipt. A payment run that the client then starts could pass that entity too early. A run
  therefore waits for the attempts that had a lock when it arrived.
- **A home that also decides locks nothing.** A row could leave the range, or change its tenant, while its visit collected rows elsewhere. The decider builds the request again, and compares.
- **A restore to an earlier cut can change the run's ID**, if the lost history had several runs. The run takes the earliest missed time, which lost history has used too, and a recurring job must state its start.
  That is not enough for the later ones, so no visit runs before the lost payments are booked. The price is that a lost payment of a job cannot become `resubmitted`.

## Measurements

`quorate bench --scenario job` alternates the standard claims alone and beside a job over another module's rows, five to an entity, and checks every row afterwards.

These are from a busy machine: three nodes on three cores, two partitions, 2,500 claims and 4,400 visits a second. They give the CPU time that a visit adds on one replica; the latencies were mostly noise.

| Visit | µs | Runs |
|---|---|---|
| On one partition | 27 | 1 |
| On two, and a locked visit is tried again after 2 ms or more, like a send | 77, 78 | 2 |
| On two, after 64 ms or more | 61, 66 | 2 |
| On two, in the order of an index whose keys it changes, after 2 ms or more | 97 | 1 |

The rows of one entity wait for each other's locks. With the shorter delay, each was read from the queue and written back in every entry.

On a quiet machine, with five nodes on 24 cores, eight partitions and 20,000 claims a second, each job visited a million rows in 57.2 s. This is one run, with a scan in each step:

| Period | Alone | One partition | Alone | Two partitions | Alone | One partition | Alone |
|---|---|---|---|---|---|---|---|
| The claims' p99, ms | 14.4 | 28.4 | 19.5 | 31.1 | 19.1 | 26.0 | 19.8 |

That is 1.67, 1.61 and 1.34 times the mean of the neighbouring periods, and the target is 1.25. I had guessed 1.15, from the visits' own work. In a profile the scan cost more than the visits: 42% of it
was the seek in Pebble, and 36% the ordering of changed rows, which the row table does for all rows of a partition once it is scanned 64 times between two checkpoints.

A table is therefore read 2,000 keys ahead, and the keys are stored. On one node with one core, 5,000 claims and 4,400 visits a second, with both builds side by side, a visit added 24 and 53 µs in two
successive jobs before, and 8 and 37 µs afterwards.

## Not built

- **Reading an index ahead.** Its scan still seeks in each step.
- **Passing the scanned row to its visit.** The visit reads it again by its key, which is a point read once it has left memory.
- **Slowing down under load.** The rate is fixed, and only the fuel share and the entry's budget limit a job.
- **Calendar schedules and time zones.** A completion handler can start the next run at any time.
- **Repeating the rejected rows of a finished run.** A new job with `EntityID` and `Keys` does that.
