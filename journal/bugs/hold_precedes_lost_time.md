# A hold could be matched before the time of the lost entries was read

**Found by** a model, by reading. It was shown in a Go test, and not on real processes, so it has no script.

**How it showed.** A cold start with slow clocks lost history during an archive outage. When the archive returned, the hold was ready for matching with a period that ended before the lost entries, so a listing could omit their payments.

**Cause.** The read that extends the period retries after up to 30 s, and the hold's other reads after 1 s. The hold waited only for those.

**Fix.** The hold also waits for that read, and repeats it at once.

**Cost and limit.** If it fails ten times although the hold's other read has succeeded, the hold goes on without it. A damaged segment of lost history would otherwise hold payments for good.
With slow clocks, that is [K4](K4.md): the archive does not show the loss.

**Test.** `TestHoldCoversTheLostTimeAsSoonAsTheArchiveReturns` in `internal/protocol/partition` fails without the fix.
