# A copy during a pack could miss a segment and its pack

**Found by:** A model that read the project's own pages.

**Symptom.** A copier listed the archive before the pack was written, and read it after the segment was deleted.

**Cause.** One run did both.

**Fix.** A run records when every location had the pack, and only a run 12 hours later deletes its segments. "Any later
run" would fail for a run that is repeated after an interruption. `--all` deleted at once at first, and a model tester's copy
then lacked five segments. Only `--min-pack-age 0s` does now.

**Cost.** One more day of loose segments, and a second read of each pack.

**Test.** `TestCopyThatOverlapsThePackerMissesNoSegment` and, for `--all`, `TestPackedArchiveServesProofsAndSurvivesAKeyRotation` (e2e).
