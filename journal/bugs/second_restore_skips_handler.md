# A second restore skipped a lost-payment handler

`backup/second_restore_skips_handler`. Found by: an independent model tester.

**How it showed.** The second restore kept the `accepted` record on partition 0 and lost the handler's commit on partition 1. The next nightly run paid again: 16,000 cents for 8,000.

**Cause.** No channel orders the two commits, and a closed record was final.

**Fix.** A pass reopens each listed record that was closed after some partition's kept history ended and before its cold start. It is then delivered and closed anew, which also advances the cutoff
for declined intents. The same holds for `resubmitted` and `overridden` records. Reopening needs protocol 3; under protocol 2 the hold stays until `finalize-upgrade`.

**Cost.** After a cold start during a hold, an operator repeats earlier acknowledgements.

**Test.** `TestRecordIsReopenedIfItWasClosedAfterTheKeptHistory` fails without the fix. The script now has 8,000 cents paid.
