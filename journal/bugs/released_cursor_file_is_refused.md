# A killed consumer of the second release could not resume

**Found by:** An independent model tester (`feed/released_cursor_file_is_refused`).

**How it showed:** Its unsaved records were taken for another writer's, and rotating the output repeated them.

**Cause:** The fix of shared_output_is_truncated.md required each record's partition in the cursor file, where that release lists it only after a
save.

**Fix:** The partitions that the resumed run reads from their start count too.

**Test:** `TestReleasedConsumerThatWasKilledBeforeItsFirstCursorResumes` in `internal/command/feedfile`.
