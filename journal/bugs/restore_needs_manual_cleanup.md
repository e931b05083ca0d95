# A killed restore could not be repeated

**Found by:** A model that read the project's own pages.

**Symptom.** It left its directory without `cluster.json`, and the next run refused that.

**Cause.** The files were written in place.

**Fix.** They are written beside it under a lock, and renamed. A restore that turns stale because a location comes or
goes is still refused: that location may hold a segment that has paid.

**Cost.** None.

**Test.** `TestKilledRestoreLeavesNothingThatItsRepetitionMustAvoid`.
