# Backup and restore

## Problem

Partitions exchange transaction messages, so copies taken at different moments disagree: one has received what the
other has not sent. The channel hashes detect that and halt both. A backup needs a consistent cut without stopping
commands, and a restore needs the latest such cut in an archive that each partition writes at its own pace.

## Options for the cut

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Cost |
|---|---|
| Pause admission and drain | A gap on every partition, as long as the slowest one's. |
| Chandy-Lamport markers on the channels | A log item, a marker on each of n x n channels, and a snapshot in the middle of an entry. It does nothing for the archive. |
| A sender's log index in every batch, and a cut computed from those | No execution is needed to find the cut, so each node could restore its own groups. It adds a field to every batch, and an index of an entry that is never archived needs a rule of its own. |
| Snapshots at different moments, the entries up to a later commit position, and causal replay | Nothing on the command path and no change of the log. The restore has to execute entries, which rolling forward needs anyway. |

The last gives one rule for the backup's own entries and for the archive's. Its price is that a restore needs all
groups on one machine. That became the limit, and [a restore on the new nodes](parallel-restore.md) removed it.

## Wrong guesses

- **Messages are the only dependency.** An acknowledgement is one too: it lets the sender delete messages that the
  receiver's cut may not have.
- **A backup's entries always precede the archive's.** After an earlier restore from the same backup, the archive's
  newest epoch can begin inside them. The restore now drops the entries that the archive's lineage has discarded.
- **An empty archive is the wrong archive.** The simulator lost a cluster 1.9 s after its creation, before a partition's
  first segment. It is now an error only if the backup says that something was archived, or if every partition's archive is empty.
- **New credentials shut the old cluster out.** They protect the new one. The old nodes can still cold-start among
  themselves, accept commands, and put a newer epoch in the shared archive. Hence the marker in the archive.
- **A passing roll-forward check has rolled forward.** The first run of `quorate check --faults restore` passed with an
  archive that no node wrote yet, and reported 4,608 lost receipts. The check now requires leaves from the archive.
- **A wrapper around the application can record entries.** It would hide the application's optional interfaces from the
  replica, so the replica calls an observer instead.

## Planted bugs

Each in 40 seeds of the mode `restore`, from seed 1,000:

| Bug | Failed seeds |
|---|---|
| No wait for the sender | 31 |
| Each partition is sealed right after its own snapshot | 20 |
| Later deployments are not added to the catalog | 0 at first; 5 with a check of the catalog |
| No wait for an acknowledgement's sender | 1 |
| No reconciliation | 0: the simulator's clients never resubmit under a new ID. `quorate check --faults restore` does, and found a claim paid twice. |

Without a planted bug, 300 seeds from 5,000, all forced to this mode, passed.
