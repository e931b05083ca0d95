# A copy with a truncated last segment was continued

`backup/truncated_copy_is_continued`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** After a move of the archive that cut 20 bytes from the last segment, archiving looked healthy, but no
earlier backup rolled forward.

**Cause.** The writer read only the header and the first block of its predecessor.

**Fix.** It also checks the object's length.

**Cost.** One more ranged read for each large segment, before and after the next write.

**Test.** `TestSegmentWithATruncatedFeedIsNeitherReplayedNorContinued` fails without the fix. The script passes.
