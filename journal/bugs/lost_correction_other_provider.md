# A lost, corrected claim is paid again to another provider

`lost_correction_other_provider`. **Found by** a model, from reading the code.

**How it showed.** A claim's revision 0 paid nothing, its correction was paid, and both were lost. Resubmitted during the hold with the corrected lines and another provider, its payout matched no subject, so the manual would resend it.

**Cause.** The subject of the lost payout included its revision, and the resubmitted claim had revision 0.

**Fix.** The subject of a lost correction is the whole claim if the provider lacks that claim. Its later payouts then need a decline and a reissue.

**Test.** `TestLostCorrectionOfALostClaimBlocksEveryRevision` in `examples/claims` fails without the fix.
