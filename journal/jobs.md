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

## Not built

- **Reading ahead.** Each step seeks in Pebble, which was 42% of the scan's samples, and the scan about half of a local visit. A batch of keys that outlasts a step would have to be replicated state.
- **Ordering only the scanned rows.** A scan in every entry makes the row table order all changed rows of the partition, also the clients'. That was another 36% of the scan.
- **Slowing down under load.** The rate is fixed, and only the fuel share and the entry's budget limit a job.
- **Calendar schedules and time zones.** A completion handler can start the next run at any time.
- **Repeating the rejected rows of a finished run.** A new job with `EntityID` and `Keys` does that.
