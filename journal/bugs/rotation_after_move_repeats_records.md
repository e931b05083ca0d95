# Rotating a moved output repeated records

**Found by:** An independent model tester (`feed/rotation_after_move_repeats_records`).

**How it showed:** After a kill, a move of the consumer's directory and a new `--output`, 102 of 102 records were in both files.

**Cause:** A cursor file with another path counted as a copy, which must leave its original's output alone.

**Fix:** It is a copy only while a cursor file at the earlier path still names the same output. The script now finds no record twice.

**Test:** `TestRotationInAMovedDirectoryRepeatsNoRecord` in `internal/command/feedfile`.
