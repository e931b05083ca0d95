# A start after a cancellation is ignored (intended)

`start_after_cancel_ignored`. **Found by** a model reviewer, from the journal.

**How it shows.** A `Start` commits and starts nothing, if a `Cancel` preceded every start of its ID, or if it repeats the start of a cancelled job.

**Why it is not changed.** Both are what the cancellation asks for. Reporting them as an ID conflict would run `OnIDConflict`, which usually starts the work under a new ID, and so would undo an operator's cancellation of a payment run.
Without that handler, a module that repeats its `Start` in every command would fill its queue with failed sends. The manual's table lacked both cases, and now has them.

**Test.** `TestCancellationBeforeTheStartPreventsIt` in `internal/core`.
