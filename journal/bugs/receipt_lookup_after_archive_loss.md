# A receipt look-up failed for good after a lost archive

`backup/receipt_lookup_after_archive_loss`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** A kept command past the retention got 503 on every retry.

**Cause.** Its home was read from a segment in an accepted gap.

**Fix.** There the receipt is returned by its ID alone. Answering `too_old` was rejected: that answer tells an operator
that the command may be submitted again.

**Cost.** In an accepted gap, an ID that was used on two homes can still return the other one's receipt.

**Test.** `TestReceiptSearchCrossesAnAcceptedGap` fails without the fix. The script passes.

**Still open.** By reading, `compareHome` still accepts an unknown home. The README lists it without a test.
