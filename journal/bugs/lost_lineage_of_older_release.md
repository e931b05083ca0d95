# A lost lineage hid a one-segment epoch of an earlier release

`lost_lineage_of_older_release`. **Found by** a model developer, as the remainder of [the same fault in this release](lost_lineage_of_single_segment.md).

**How it showed:** A partition's newest epoch has one segment, which an earlier release wrote, and its lineage object is lost. A restore and a replay omitted the epoch.

**Cause:** Those releases write no marker. The archive then has the same objects as after a crash between the segment and its lineage.

**Fix:** This release says in each segment's header that it writes markers. Readers refuse any other segment of a newest epoch that has no lineage, and name both remedies.
The lineage is not rebuilt: the segment need not contain the epoch's first entry, and never has its founding membership.

**Cost:** If an earlier release crashed between the two writes and never archived again, a restore needs one manual step: moving that segment away.

**Test:** `TestLostLineageOfASingleSegmentOfAnOlderRelease` in `internal/process/ledger` fails without the fix.
