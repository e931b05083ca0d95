# A survivor that had just installed a snapshot could not resume its group

`lone_survivor_stops_group`. **Found by** a model tester, on real processes.

**How it showed.** Two replicas of five were lost 4 s after a third had installed a snapshot, and the last two were behind its log. The group stopped until `cluster recover --accept-data-loss`.

**Cause.** A replica that installs a snapshot has no confirmed checkpoint. `updateCheckpoint` confirmed the next only after 10 s, since the leader still had its own.
The same held for a replica that had been away during the last checkpoint, and caught up from the log.

**Fix.** The leader knows which replicas have been current ever since its last checkpoint. A degraded group confirms another as soon as any other replica is current.

**Cost.** One more checkpoint for each return of a replica to a degraded group.

**Test.** `TestSurvivorThatHasJustInstalledASnapshotResumesItsGroup` in `internal/protocol/replica`. Its disks have no room for a [retained log](../retained-log.md), which would delay the need for a snapshot beyond those 10 s.
