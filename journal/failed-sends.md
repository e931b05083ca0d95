# Failed sends, and each module's share

## The problem

A receiver that panicked consumed its sends: the panic was committed as a rejection, so 194 of 200 never ran after a
rollback, and the status was healthy. All modules also shared one queue, of which each entry ran up to 128 sends
whatever they cost. With the fix disabled, one command behind 64 looping sends took 16.4 s.

## What a failure commits

| Option | Why or why not |
|---|---|
| Commit the rejection, and queue a copy | The second run writes the same dedup key, and the ledger has two results for one ID. |
| **Commit nothing, like a conflict** | The decider and the participants need no new case, and the ID has exactly one leaf. The log still shows each try in a replay. |

Only `sdk.Reject` is final. A plain error is what a module returns when it meets a state that it did not expect.

## Retrying at a deployment without a scan

The backoff reaches an hour, and a correction must not wait for it. Rewriting each due time would be unbounded work in
one entry. The key instead has a generation before the due time. A deployment or a discard increments the generation,
and every key of an earlier one is due. Retries have their own subqueues, so listing them reads no timer.

A send whose attempt is in flight during the deployment is in no queue. It records the active version at its start, and
is retried at once if that has changed.

## Sharing the apply loop

Every replica must decide alike, so the cost is fuel and the clock is log time.

| Option | Why or why not |
|---|---|
| One expensive run for each entry | Work-conserving, but the loop is then always inside a run of about 0.27 s, and every command waits for one. |
| A rate of fuel for each module | Also caps cheap callbacks, whose rate follows the clients' load. |
| **An allowance for each entry; the excess is repaid in log time** | Cheap runs are never throttled, and a looping handler gets about 7% of the loop. |

The first two were reasoned about, not built. Retries have a budget of their own. Otherwise a few sends that always loop
would take their module's whole share for ever.

A send over two partitions runs on its decider, where 64 attempts can arrive in one entry, so the decider has the same
budget and returns the rest to their home. A run that throttles itself and then misses a row would restart from nothing
each time, so the send keeps the rows that it has discovered. Sends may also take only half of a route's attempts.

`TestLoopingAndMultiplyingSendsLeaveOtherModulesServed`, 3 nodes and 2 partitions, one run on a busy machine. Each sample
is a hold and a cross-partition transfer of another module:

| Load | Median | p99 | Maximum |
|---|---|---|---|
| None | 11 ms | 20 ms | 20 ms |
| 64 looping sends | 11 ms | 84 ms | 201 ms |
| A command over two partitions that sends itself twice (160,000 queued) | 44 ms | 75 ms | 77 ms |

A looping run cannot be interrupted without changing its result, so the maximum remains one such run. Cheap sends
that multiply add up to 128 runs to each entry, and a pair of commands passes through about ten entries.

## Retries that polled a throttled decider

Simulator seed 17 at `b0329de` never had a moment without locks in 3 minutes. A faulty receiver had 176 failed sends, whose decider was
nearly always throttled. A throttled attempt is no failure, so its backoff did not grow: each home tried every send again within a second,
and locked its entities each time. Two partitions applied about 55 entries a second for nothing.

| Option | Why or why not |
|---|---|
| Count a throttled attempt as a failure | The list would show tries that never ran |
| Postpone each send by its age | A corrected receiver would wait for that delay |
| **The outcome carries the throttle's remaining time, and the home throttles its retries too** | A deployment or a discard already ends that throttle. It is not adopted if the versions of home and decider differ. |

First runs are left out. They end, and one decider would otherwise delay a module's sends on all of its homes. With this alone the seed passes.

## Wrong guesses

- A deployment first ended the retry throttle only where the module had retries queued. On the decider it has none, so 2
  of 64 corrected sends waited 16 s.
- Sends were expected to need only a share of the queue and of the fuel. They also compete for a route's attempts.

## Not done

A channel has no share for each module. Sends to a partition that is down wait in it without counting toward the queue's limit.
