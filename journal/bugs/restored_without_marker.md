# A restored cluster served without having stopped the original

`backup/restored_without_marker`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The restored nodes lacked the archive mount. They served and released their hold beside the original, and
both paid one claim.

**Cause.** The marker was written to any location, a failure was logged at debug level, and nothing waited for it.

**Fix.** The marker goes only to a location that is this cluster's archive, and a restored node starts no replica before
it has written it.

**Cost.** A restored cluster cannot start for the first time while its archive is unreachable.

**Test.** `TestRestoredNodeServesOnlyAfterTheOriginalHasStoppedForGood` (e2e/restore_lineage_test.go), step `without its
mount`, fails without the fix. In the script the bank pays 8,000 of 8,000 cents.
