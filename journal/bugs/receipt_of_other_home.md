# A look-up returned the receipt of another home's command

`history/receipt_of_other_home`. **Found by:** An independent model tester, on fc25118.

**Symptom.** One ID was used on two homes. After a cold start, the look-up of the command that never ran returned the
other's receipt.

**Cause.** IDs before the fence went to the tree search, and a leaf names no home.

**Fix.** Only IDs below the dedup floor are searched. The home of a found leaf is read from the logged command with its
ID and request digest, locally or in the archive, and the search goes on if it differs.

**Cost.** A search reads at least one archived segment, even if its leaves are local.

**Test.** `TestReceiptLookupBeforeTheFenceIgnoresOtherHomes` and `TestReceiptSearchIgnoresOtherHomes` fail without the
fix. The script passes.
