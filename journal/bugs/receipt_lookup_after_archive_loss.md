# A receipt look-up failed for good after a lost archive

`backup/receipt_lookup_after_archive_loss`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** A kept command past the retention got 503 on every retry.

**Cause.** Its home was read from a segment in an accepted gap.

**Fix.** There the receipt is returned by its ID alone. Answering `too_old` was rejected: that answer tells an operator
that the command may be submitted again.

**Second fault.** In an accepted gap, an ID that was used on two homes then returned the other one's receipt as if it were verified.
The answer now has `is_home_unverified`, and the command line and the console say what that means. An error was rejected: it would withhold
the proof, with which the holder of the request can settle the question.

**Test.** `TestReceiptSearchCrossesAnAcceptedGap` fails without either fix.
