# A replay accepted a truncated segment

`backup/replay_accepts_damaged_segment`. **Found by:** An independent model tester, on fc25118.

**Symptom.** With the change feed enabled, a segment without its last 40 bytes replayed with exit code 0.

**Cause.** The reader stopped at the entries, and the feed's blocks follow them.

**Fix.** Replays and restores authenticate every block. The first entry that a roll-forward reads is also compared by
its root, so that a backup of another history with an equal position is refused.

**Cost.** They decrypt and decompress the feed's blocks too.

**Test.** `TestSegmentWithATruncatedFeedIsNeitherReplayedNorContinued` and
`TestFirstArchivedEntryRefusesAnotherHistoryWithAnEqualPosition` fail without the fix. The script passes.

A model tester's later lead was right too: bytes after a segment's last block were ignored. They now count as damage, and the error
names the expected size. `TestLoadRefusesAppendedBytes` fails without that.
