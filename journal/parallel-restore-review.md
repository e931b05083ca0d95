# An independent test of incremental backups and of the parallel restore

The tester read the code behind each promise of the manual, and then ran the commands on real processes of one machine, at 200 to 300 claims a second.

## Faults

| Fault | How it was found | Fix |
|---|---|---|
| A deleted or pruned backup stayed in `backup list` as incomplete. A file system and SeaweedFS keep empty directories, and the listing had begun to read only those. | `TestBackupAndRestore` failed in every run. | A directory without an object is no backup, and a deletion removes its directories. |
| A restored node that started first, on an empty data directory, wrote the restore's marker without the cut. The other nodes kept that marker, so a second restore could take back discarded entries of a partition that had archived nothing since. | Configs were started before their restored directories were in place, and the archive was compared. | Only a cluster that has served writes a marker without a cut. Letting the cut replace such a marker was rejected: the empty node's write can come last. |
| A rehearsal beside a running cluster reported a loss of 0 s. It read the archive after the load, and compared that end with its own start. | Its `lost_after` was later than its start. | It ends where its first listing ends. Comparing with its end instead would add the roll-forward's duration to the loss. |
| A `restore-node` that a signal stopped could end the command with `context canceled`, as did a second restore on the same workers. | Two commands at once, and reading the handler. | The first counts as a restart, and the second is named. |
| A command that was killed while it wrote the new directory could not simply be repeated. | Random kills. | The error and the manual say to delete it. The command does not, since data directories may have been moved there. |

## What held

| Test | Result |
|---|---|
| The roll-forward in rounds and the causal one, on backups of the third release with a cold start after one of them: 18 archives in which 1 to 3 of 8 partitions lag, 16 with deleted segments, and 8 whole ones, 4 of them with `--until` or `--no-roll-forward` | Equal exit codes and printed cuts in all. 21 of the 42 gave a cut; both refused the others. |
| Six nodes in three zones write to a mock that refuses reads, listings, overwrites and deletions. Meanwhile: `archive pack`, an emptied node, a cold start, and a lost zone with its archive location, healed to four voters. | No backup failed, and only listings were refused. The first, a middle and the last backup gave the same cut. |
| That chain, restored on four nodes while workers and the command were killed, with `--keep-tokens` | 7,420 kept commands returned their receipts, and 740 others `too_old`. After their resubmission, all 8,160 claims were paid once. The tenant's token kept its limit. |
| A schedule through the rolling upgrade, `finalize-upgrade`, a deployment, the feed, an added node, expiry and five kills | The released backup, the chain's last increment and a new full backup gave the same audit roots. No rehearsal changed a file. The third release refuses the newer full backup. |
| Increments while each node in turn is paused beside two killed ones, six times | The chain verifies, and its restore paid 13,005 claims once. |
| A schedule over TLS, and its restore on the nodes while workers got SIGTERM | The command continued. The restored nodes began a chain, which verifies. |
| 40 calls of `prune --keep 1ms` beside a backup every second and manual ones | `list` accepted every backup after each. |
| A restore beside the running cluster; two commands on the same workers; two restored clusters started at once | Stale; the later command took over; only the later cluster ran. |

## Not fixed, and not run

- After the node that directs a backup is killed, the next scheduled one waits up to a minute for its leases.
- `prune` deletes the parts of a backup that has run for over a day, as the manual says. Nodes that may not list do not notice.
- Not run: separate machines, a real write-once bucket, a full disk, and a state over 40 MiB.
