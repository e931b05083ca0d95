# Reproductions that do not pass as written

The testers' scripts reproduce bugs on real processes. This page explains each one that is known not to pass unchanged on protocol 5. Most others ran as copies that differ only in their ports and a prebuilt claims module. The runs below used `b88f9292` on four shared cores, once each.

## A fix defeats the set-up

Each of these has a copy with another set-up, which passes, and which still shows the bug on a release that had it.

| Script | Why the original does not pass | The copy | With the bug | Now |
|---|---|---|---|---|
| `limits/superseded_pass_continues` | It waits for a second request of the first page, but a new leader continues the listing. | Waits until a second process requests any page, and also allows only one logged release | `3cee434d`: 24 late pages, 2 releases | 0 late pages, 1 release |
| `limits/tenant_job_starts_delay_others` | It waits for 80,000 queued sends, but a waiting run is no longer a send. | Also proceeds once run 82,000 is started and run 2,000 is unfinished | `3cee434d`: the other tenant's timer is 24.6 s late, and its job takes 54.8 s | 0.0 s and 0.8 s |
| `limits/distant_replica_never_catches_up` | It waits for a snapshot, but the replica catches up from the log. | Waits until the replica is current. A second run deletes its data, which forces a snapshot. | `3cee434d`: two abandoned snapshots in 141 s, under 47 MB/s | Current after 30 s from the log, under 29 MB/s, and after 15 s from a snapshot, under 45 MB/s |
| `access/chunked_body_memory` | It counts each connection without a response as 15 MiB of memory, and so reports 1,485 MiB at an RSS of 784. A node discards up to 16 MiB of a refused body before it responds. | Completes each request, counts those that get no 429, and also bounds the RSS by 1,024 MiB | `fc25118`: 1,500 MiB, RSS 1,891 | 330 MiB, RSS 771 |
| `operations/claims_rollback_to_first_release` | It deploys today's claims module under protocol 1. That module uses `GetCaller`, which needs protocol 4. | Runs `finalize-upgrade` first | `fc25118`: pays 368,000 cents | Pays 8,000 |
| `operations/finalize_idle_partition` | The same | Deploys the first release's claims | `fc25118`: 0 of 60 paid | 44 paid, and the 16 that the script allows need review |
| `operations/first_release_backup_new_scope` | The same | The same | `fc25118`: paid twice. That release has no manual hold, so this run only supplied the statement. | Paid once |

Two more lack an operator's step that a fix has added. Their copies pass with that step.

| Script | Why the original does not pass |
|---|---|
| `tenants/role_unchecked_before_protocol_4` | An earlier release creates its cluster, whose [markers](bugs/restored_bootstrap_markers.md) now need `cluster bootstrap`. |
| `restore/prune_deletes_last_restorable_backup` | `backup prune` now needs the archive, and exits with 2 without it. |

## The scripts of scale need idle cores

| Script | Result |
|---|---|
| `scale/payment_hold_scans_all_rows` | Passes. The hold took 13.9 s with almost no rows, and 13.8 s with 2.95 million claims. |
| `scale/restore_reads_segments_serially` | Passes: the roll-forward took 1.6 s at a latency of 25 ms, of 6 s allowed. A first run, beside builds and three other scripts, failed with 9.1 s. It took 6.7 s without any latency, so it lacked CPU time; serial reads would have taken 40 s. |
| `scale/cold_start_many_partitions` | It asks for ten cores. On four, beside builds and other scripts, its 1,024 partitions were not ready after 180 s and 521 CPU-seconds. That matches the [known issue](../docs/known-issues.md) `cold_start_compares_all_pairs`. [Ten idle cores](bugs/cold_start_election_loop.md) needed 30 to 37 s in an earlier measurement. |

The `measure_*` scripts and `three_failures_together` take a rate, and are measurements.

## Passes that prove less than they did

| Scripts | Why | The copies |
|---|---|---|
| `outside/prune_deletes_listed_backups`, `losses/delete_trusts_empty_listing`, `losses/deleted_backup_breaks_later_backups` | Without the archive, `backup prune` and `backup delete` now exit with 2 and delete nothing. | Name the archive |
| `outside/cold_pack_blocks_new_restore`, `outside/rekey_stores_corrupt_read`, `restore/cold_pack_blocks_restore`, `restore/damaged_old_pack_stops_payouts`, `restore/rolled_back_location_hides_pack` | `archive pack` now keeps a pack's segments for 12 hours, so a reader does not need the pack. | Pass `--min-pack-age 0s` |

At `a68d3d79`, this page explained the 19 scripts that did not pass on protocol 4.
