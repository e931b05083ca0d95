# A hold could be matched before the time of the lost entries was read

**Found by** a model, by reading. It was shown in a Go test, and not on real processes, so it has no script.

**How it showed.** A cold start with slow clocks lost history during an archive outage. When the archive returned, the hold was ready for matching with a period that ended before the lost entries, so a listing could omit their payments.

**Cause.** The read that extends the period retries after up to 30 s, and the hold's other reads after 1 s. The hold waited only for those.

**Fix.** The hold also waits for that read, and repeats it at once.

**Second fix.** After ten failed reads the hold went on without the time, so that a damaged segment could not hold payments for good. An outage that began after the hold's other read was enough for that.
Now only reads count in which the archive has shown discarded entries, and has not returned them. After ten, the hold is manual with the cause `unreadable_history`. That alone would still compare too short a listing, so it also needs a statement, all of whose payments are compared.

**Cost.** A restore that omits a damaged last segment needs a statement, even with `list_url`.

**Test.** `TestHoldCoversTheLostTimeAsSoonAsTheArchiveReturns` in `internal/protocol/partition` fails without the fix. `TestLossWithAnUnreadableEndNeedsAStatement` fails without the second.
