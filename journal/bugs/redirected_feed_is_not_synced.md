# `feed read` saved its cursors before a redirected output was durable

`redirected_feed_is_not_synced`. **Found by** a model tester, by reading. No power loss was tried.

**How it would show.** With `feed read --cursor-file FILE >> OUTPUT`, a power loss could keep the cursors and lose the records before them, which no later run prints.

**Cause.** Only `--output` and `feed export` synced the output.

**Fix.** Each save of the cursors first syncs an output that is a regular file. What a pipe's reader does with a record remains that reader's duty.

**Test.** `TestCursorsAreNotSavedBeforeARedirectedOutputIsDurable` in `internal/command/feedfile` fails without the fix.
