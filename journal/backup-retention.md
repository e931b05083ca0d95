# What maintenance must know before it overwrites or deletes

## Problem

Model testers made `rekey`, `repair`, `prune` and `delete` destroy the last good copy with one wrong response, an outdated key file, or an earlier restore.
Each command acted on something that it had not established. Nothing here was timed.

## Writing a copy

| Option | Result |
|---|---|
| Turn on the S3 client's response checksums | Covers neither directories nor stores without them. Rejected. |
| Copy an unreadable object once two reads agree | A proxy that always alters it would give two bad replicas that count. Kept only to complete a listed write, where existence is a safety matter. |
| Write only what `ReadVerified` has authenticated | Chosen. An object that is damaged everywhere now keeps a new location from joining, until an operator moves it. |

The first version also blocked on the founders' votes, which no rekey rewrites. Only their names count, so they are written anew.

An unknown key is older or newer than the key file. A majority of readable copies does not tell which; a retired key's record that the file decrypts does.
An altered key ID looked like an unknown key, so the header is now also tried under each known one.

## Deleting a backup

Only the archive says what a restore has discarded.

| Option | Result |
|---|---|
| Require the archive's flags | Breaks every scheduled `prune`, and gives it the archive's key. Rejected at first, which was wrong: [an accepted loss](bugs/prune_trusts_discarded_backup.md) leaves no other trace. |
| Count the period from the newest backup | Passes the tester's script, and still loses a restore from the first of three backups. Rejected. |
| The restore leaves a record beside the backups | Chosen, and still needed until the restored cluster starts. A restore that may only read them warns instead, or fails if it discards a later backup's history. |

Reading the replacing chain costs one full backup for each chain that expires.

Nodes that may not list cannot see a deleted parent. Always writing full backups there would cost 168 times the default's traffic, so `delete` refuses instead.
The write time of its last part tells [a running backup](bugs/running_backup_is_deleted.md) from an abandoned one.

## Finding rot

A scrub at full speed would read the archive three times at the price of egress. It is limited to 256 KiB/s from each location, and one pass in 30 days.
It copies no retired key, because a missing one is the only sign of a rollback to before a rekey.

## Deleting only oldest first

`backup delete` could remove a later backup for an earlier one, so two deletions could each take the other's backup for its replacement. Markers, a check of the replacement's marker, a second check
and an undo followed from that, with fifteen bugs. Now only `prune` deletes for a living cluster, and only for a later backup. Such deletions commute, so none of those is needed between two prunes.

The plan was also to drop the records of restores, and let each restore end by writing a full backup. The race with a restore was worked through before any code, and that part was not built:

| Option for that race | Result |
|---|---|
| The restore writes a full backup of its cut | It copies the whole state while the cluster is down. If the restore is abandoned, the newest backup has an older state than its predecessors, and is what the next restore and prune choose. |
| The restore copies its chain under other names, if it discards a later backup | Safe without markers, but the common `--until` restore would pass the whole chain through one machine. |
| The record holds the manifests, and prune deletes parts only after it has listed the records again | Needs no write by prune, but every reader must look in two places for a manifest, and the rekey needs a marker anyway. |
| Marker and record, each written before the other is read | Chosen. `models/retention.pml` fails without any of its four steps, and with deletions for an earlier backup. |

The marker's write is no longer optional, which was the open loss. The price is that a location without room for a few empty objects cannot be pruned.
Prune first deletes the abandoned parts, which need no marker, and `backup delete --cluster-is-gone` works without a write.

Markers now stay for a week. That closes the race with a rekey, which no conditional write could close on NFS.
