# A survivor that has just installed a snapshot cannot resume its group (open)

`lone_survivor_stops_group`. **Found by** a model tester, on real processes.

**How it showed.** Two replicas of five were lost 4 s after a third had installed a snapshot, and the last two were behind its log. The group stopped until `cluster recover --accept-data-loss`.

**Cause.** A replica that installs a snapshot has no confirmed checkpoint. `updateCheckpoint` confirms the next only after 10 s, since the leader still has its own.

**Fix, not tried.** Confirm a checkpoint as soon as a receiver has installed its snapshot.

**Test.** `TestSurvivorThatHasJustInstalledASnapshotResumesItsGroup` in `internal/protocol/replica` is the expected failure.
