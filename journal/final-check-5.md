# The last check of protocol 5

The question was whether the code that ships keeps its promises after its last fix. That code is `fba6a6f7`; later commits change only documents.
`56949ae4` lacks its last three fixes: [a staged version's bar](bugs/cold_start_hides_staged_deployment.md), [a hold without a gateway](bugs/cancelled_job_runs_without_gateway.md) and [the replay of an old entry](bugs/old_speculation_does_not_replay.md).
A second model has read those three, but no tester has tried to break them. All runs shared one 32-core machine.

| Check | Commit | Result |
|---|---|---|
| The [independent record](promise-check.md), now with restores, expiry, jobs, later payments and tenants | `fba6a6f7` | **10 of 11 scenarios pass.** One shows an open bug; see below. None lost a command or paid twice. |
| `quorate check --rate 2000`, with 42 faults and 5 restores | `fba6a6f7` | Passed |
| Disks, archives and backups of all four releases, on real processes | `fba6a6f7` | They open, verify and replay. |
| New simulator seeds | `fba6a6f7`; `56949ae4` | 359; 280 passed. The goal was 1,500 on the last code. |
| [Reproductions](reproductions.md), adapted to today's flags | `56949ae4` | 278 of 278 pass. The 46 of restores, backups and losses also pass on `fba6a6f7`. |
| The README's demo and module from a clean clone; the package; a git URL | `56949ae4` | Passed |
| The three failures together, and a restore with retries | `4024506d`; `56949ae4` | Passed, in two runs; see below. They were not run singly on this code. |

**The failed scenario.** In `restore_until` with seed 4102, one dependent of 1,201 outlived its owner. The feed shows a job's visit that wrote the dependent, and wrote the owner with unchanged bytes, since it drew the same one of 1,000 ranks.
That is the open part of [`remote_dependent_stays_for_good`](bugs/remote_dependent_stays_for_good.md). The scenario was not repeated.

An earlier start, with seed 4101, was stopped for the last fix. Its one finished scenario failed the check of callees' code hashes, because the checker had read its own cache of a build while that was being written. With that hash supplied, the same record passes.

**Seeds that failed earlier.** On `4b6160ad`, 3 of 380 new seeds failed. One was [a restore that refused an intact backup](bugs/changes_miss_stream_records.md), and two were [wrong checks](changed-tests.md#two-checks-of-the-simulator).

## The three failures together

Seven nodes with 16 partitions of five replicas, the generator and the stub shared 16 cores, and the host took up to 40% of the machine's time. The data was on tmpfs, so an fsync cost nothing, and each claim had one line.
A first try with 1 to 10 lines was stopped at 7 million claims, since its 42 GB would have outgrown the memory.

| Time, s | Step |
|---|---|
| 20 to 600 | `bench --scenario timeline --rate 25000`, with 2,000 cross-partition claims a second and a dedup retention of 480 s. Probe claims are retried at random ages. |
| 502 | An outage has queued 2.0 million payouts, and 11.8 million dedup records are live. The gateway returns, and drops 10% of its replies. |
| 502 to 650 | Three leaders are killed, and are ready after 67, 25 and 26 s. Three replicas of one partition are paused for 5 s, and one node then reports 214 locks. The cluster gives 13,000 to 17,000 receipts a second. |
| 886 | The checks of 14.1 million claims and 12.2 million payouts pass. |
| 1,042 | After a backup, another outage has queued 2.0 million. Three seconds into their drain, every node and disk is destroyed. |
| 1,135 to 1,167 | The restore on the nodes takes 83 s, they are ready 15 s later, and the hold ends 17 s after that. Each probe's retry gets its first receipt, or `too_old` if it has expired or was lost. |

The script then restarted a killed node with the old cluster's config, which rightly exited, so that run compared no payment after the restore.
The corrected script repeated the second half alone on `56949ae4`, at 12,000 a second and with 1.6 million dedup records. The restored cluster drained 2.02 million payouts through 15 kills.
None of 2.05 million payments was made twice, and each of 14,401 ledgers equalled the gateway's log.

## Not shown

- The tail during dedup collection at 50,000 a second. One run of `5c8f0ecf` on a starved host had not ended after 780 s, and gave no figure.
- Separate machines, for any change since `3875e216`; 150,000 a second; all faults in one run at 80% of capacity.
- The promise check's `hot_workers` with seeds 7108 and 7109. Both failed on a build of this round for [`slower_follower_stays_behind`](bugs/slow_follower_never_catches_up.md), whose fix was undone.
