# A lost lineage hides a one-segment epoch of an earlier release

`lost_lineage_of_older_release`, open. **Found by** a model developer, as the remainder of [the same fault in this release](lost_lineage_of_single_segment.md).

**How it shows:** A partition's newest epoch has one segment, which an earlier release wrote, and its lineage object is lost. A restore and a replay omit the epoch.

**Cause:** Those releases write no marker. The archive then has the same objects as after a crash between the segment and its lineage.

**Why it is open:** No reader can tell the two apart, and a refusal would block the restore after an ordinary crash. Rebuilding the lineage from the segment was not tried:
the segment need not contain the epoch's first entry. The partition's next segment ends the exposure.

**Test:** `TestLostLineageOfASingleSegmentOfAnOlderRelease` in `internal/ledger`, an expected failure.
