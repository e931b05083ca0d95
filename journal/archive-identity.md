# The archive's identity, and storage that counts as empty

## Problem

With the archive's directory replaced by an empty one for 6 s, leaders wrote to it, logged their marks, and the replicas
deleted their copies. With a directory unreadable, `archive rekey` and `backup restore` exited with 0. Three causes:

- A write succeeded wherever the path led. gocloud's `fileblob` even creates a missing root.
- `fileblob`'s listing skips what it cannot read.
- Nothing recorded where an archive ends, so a reader took the last name that it saw for the end.

## Identity

| Option | Empty mount point | Old copy | Archive of the first release |
|---|---|---|---|
| A marker object with the cluster's ID | Refused | Accepted, with a gap | Needs an adoption step, which can itself meet an empty mount point |
| A marker, and a replicated flag that it was written | Refused | Accepted, with a gap | Unprotected until `finalize-upgrade` |
| The previous segment, with the partition's root (chosen) | Refused | Refused | Already has it |

The chosen check needs no replicated state, so it works at protocol 1 and a rollback is free. It adds seven reads and
one small write to each segment, off the apply loop; their time was not measured. A first segment has no predecessor,
so a marker remains for that case alone. `cluster create` cannot write it, since it may run where the archive is not
mounted. Writing it at every start would mark the mount point of a node that restarts during the fault. So only a start
that has the bootstrap marker writes it. A mount that is missing at that very start cannot be told from a new archive.

A check before the write leaves a race. A check before and after still passes if the mount drops and returns in between.
A directory is therefore opened once (`os.Root`) for both. An S3 endpoint cannot be held, so the writer reads the
predecessor and then its own segment afterwards. `TestNoIntervalWithoutTheMountLeavesAGap` tries every interval of calls.
A drop between the write and the mark is harmless, because the segment is then in the real archive.

A wrong guess: that any lineage could stand in for the marker in an archive of the first release. The simulator's new
fault failed in 2 of its first 10 seeds. The mount dropped after the check, the writer put a first segment and its lineage
into the mount point, and the second check accepted that very lineage. Now only what a misdirected write cannot leave
counts: a lineage in the first release's form, or two consecutive segments.

Refusing for ever would stop the partition at `max_backlog_bytes` once an archive is really lost, hence `accept-gap`
and `--new-archive`.

## The end

A second object for the end could be lost alone, and its absence would look like the first release's archive. The end is
therefore a new field of the lineage, without which nothing is read. The first release ignores the field, and its
writes reset it to "not recorded". A late write or a concurrent `rekey` can lower it, so it is only a lower bound.

A whole old copy is consistent in itself. Two witnesses outside it exist: a backup knows how far its partitions had
archived, and so does a running cluster. Restore asks the first; replay and rekey ask the second.

## Backups

An empty backup location is legitimate once. Requiring a flag for the first backup would break every existing script,
so `backup create` records the locations that it has used beside the key file.
