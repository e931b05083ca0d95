# A cursor file that was a symbolic link was replaced

`clients/cursor_link_is_replaced`. **Found by** an independent model tester, without any fault.

**How it showed.** Each release directory linked to one persistent cursor file. After a new release, `feed read` had printed 150 records for 100, or 50 with `--from end`.

**Cause.** A save renamed the new file over the link, so the target was never written.

**Fix.** The link is resolved first, also if its target does not exist yet. The lock is beside the target.

**Test.** `TestCursorsAreSavedInTheTargetOfALink` in `internal/command/feedfile`.
