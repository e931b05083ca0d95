# A payment outside the gateway was lost with its command, and paid again

`backup/lost_applied_resolution`. **Found by** a model tester, on real processes.

**How it showed.** An operator paid a refused transfer by other means and resolved it as `applied`. A restore lost the command too.
The hold ended with no report, and the next day's transfer paid the same 10,000 cents under another key.

**Cause.** The fix of [K2](K2.md) marked only the resolved key. The payment is in no listing, and the archive's record had neither the outcome nor the body, so it never became a lost payment.

**Fix.** The record of an `applied` resolution has the body, and matching compares it like a listed payment. If it is lost, it stays `open`, and payments stay held.
A record precedes its proposal and may never have committed, so a module gets it only after an operator has added it to a statement. Delivering it unaided was rejected: the module would book a payment that nobody made.
An intent that survives with the same body needs review, as before, and does not keep the hold.

**Cost.** The encrypted archive holds that payload. Such a hold needs an operator. Each comparison reads the resolutions once more.

**Test.** `TestAppliedResolutionOfALostCommandKeepsPaymentsHeld` and `TestAppliedResolutionIsRecordedAfterADeclineThatDidNotCommit` in `internal/protocol/partition` fail without the fix,
as does `TestRestoreDoesNotRepeatATransferThatWasPaidByOtherMeans` on real processes.
