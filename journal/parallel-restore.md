# A restore on the new nodes

## Problem

A restore loaded every group on one machine, rolled them forward there, and copied each one to every new node. That needs six times the state on one disk, and it was measured at 67 MB/s.
It also advanced the partitions in rounds, with one blocking read for each segment: 120 s of history took 27 s at 25 ms a request, or a projected 5.5 hours for a day.

The [causal replay](backup.md) was the obstacle. An entry waits until its sender has sent the entry's messages, and only the sender's execution shows what it has sent.

## Options for the cut

Only the first and the last were measured.

| Option | Verdict |
|---|---|
| Each entry waits for its senders, across machines | One round trip for each message on the critical path. This is the last option with a window of 1, measured below. Across regions it cannot work. |
| One machine computes the cut, and then each node executes up to it | That machine still needs the whole state, and everything runs twice, in series. |
| Archive each entry's channel sequences, or a sender's log index in each batch | The cut needs no execution. Older history lacks them, so both mechanisms would stay, and the report needs the rows at the cut anyway. |
| Execute freely up to some seconds before the archive's end, and in causal order afterwards | An idle partition looks like one whose archive lags, and a cold start's loss can end the cut anywhere. It needs a check and a second path. |
| An extra replica of each partition runs to the end, and reports what it sends | One more copy on disk, and a rehearsal on one machine runs everything twice. |
| One replica executes ahead on the overlay, and commits what the command accepts | **Chosen.** The overlay already exists for uncommitted entries. Nothing runs twice, the rule of the cut is unchanged, and a restore on one machine is the case of one worker. |

Since only accepted entries reach a disk, a repeated restore can begin from whatever the nodes have. Two things are not in the rows, and are stored beside them: the channels at the start of each epoch, and the order of later deployments.

## Other decisions

- **The checks of a cut read rows remotely.** The report, the gateways and the causes of a hold are where earlier reviews found second payments. A summary message would have been a second description of all that they read.
  They run unchanged on a `core.Machine` over a store that asks the worker. The price is one request for each discarded command: 80,000 of them added 4.5 to 6 s on loopback, with `--no-roll-forward`.
- **Messages are encrypted with the backup's key.** The configs and certificates depend on the cut, so they do not exist yet.
- **A restore on one machine does not resume.** Its scratch store is encrypted with a key that is never stored, and I kept that.
- **Each worker compares its own listing of the archive with the command's.** A worker with an older copy would report the end of the history early, and the cut would lack paid claims without a hold. I found that by reading the design.

## Measurements

All are elapsed times on 4 cores of a busy machine, with the files in the page cache.

Loading 570 MiB of rows, from 1.07 million claims in 8 partitions, on one worker:

| Case | Runs, s | MB/s |
|---|---|---|
| A full backup | 1.1, 1.3, 1.9 | 310 to 540 |
| With an incremental backup of 238 MiB | 1.9, 1.9, 2.0 | 420 to 450 |

On one machine, with one new node, the whole command took 4.3 and 4.8 s, and 4.5 and 4.8 s before. **That gained nothing**: the gain is that no machine holds or copies the others' replicas.

Rolling forward 140 claims a second in 64 partitions, from an S3 mock at 25 ms a request, with the archive's read-ahead and its longer segments:

| Workers | No history, s | 120 s of history | 600 s of history | A day, projected from the last two |
|---|---|---|---|---|
| 1 | 0.6, 0.7, 0.6 | 1.8, 1.9, 1.8 | 3.4, 3.3, 3.5 | 4.7 minutes |
| 4, on the same cores | 0.6, 0.7, 0.6 | 2.6, 3.2, 2.6 | 4.3, 5.2, 4.7 | 5.8 minutes |

Without any latency, 600 s took 3.1 and 4.3 s, so execution is now the limit. The projection assumes that rows stay in the cache, which years of claims will not.
The rest of a restore took 2.5 to 3.5 s at that latency, against 23 s before, because the checks of all partitions now run at once.

| Entries ahead of the cut | Rolling forward 20 s of 12,000 claims a second, on two workers over loopback |
|---|---|
| 1 | 6.3 s, 7.4 s |
| 512 | 3.4 s, 3.6 s |

One worker rolled 1.33 million claims forward in 16.5 s, under the profiler. The handlers and the state machine had 54% of the samples, and undoing the overlay for checkpoints had 7%. The read-ahead of parts was not measured by itself.

## Not built

- An interrupted partition is loaded again from its first part.
- A node that cannot be restored must be replaced, at the same URL or by repeating the restore with other URLs.
