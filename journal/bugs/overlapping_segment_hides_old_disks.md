# The search for an epoch's end missed a segment

`losses/overlapping_segment_hides_old_disks`. **Found by:** A model tester.

**Symptom.** A cold start on disks that lacked paid commands served.

**Cause.** `findLastSegment` read only the last directory, but a later leader's segment can begin in an earlier one and
reach further. The check for a stale restore had the same gap.

**Fix.** It also reads the directories of the 8,192 leaves before the best end. No segment that begins earlier can
exceed that end.

**Cost.** Up to two more listings for each epoch.

**Test.** `TestLastSegmentMayBeginInAnEarlierDirectory`.
