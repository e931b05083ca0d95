# A member with many long claim IDs could submit no claim

`modules/claims_rebuild_blocks_member`. Found by: an independent model tester.

**How it showed.** After a deployment, each claim of a member with 8,200 IDs of 200 bytes was rejected with `fuel_exhausted`.

**Cause.** A regression of the new generation of case masks. Their rebuild was bounded by rows only, and a rejection stores no generation, so each claim repeated it.

**Fix.** The rebuild also ends as incomplete after 512 KiB of IDs.

**Cost.** Each later claim of such a member searches for a variant.

**Test.** `TestMemberOfAnEarlierVersionWithManyLongClaimIDsCanSubmitClaims` fails without the fix. The script now has 2 of 2 claims accepted.
