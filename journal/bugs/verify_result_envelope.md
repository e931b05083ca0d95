# audit verify confirmed altered results

**Found by:** An independent model tester (`access/verify_result_envelope`).

**How it showed:** `audit verify --result` refused a genuine result with a field named `result`, and confirmed a file with an added amount and one
whose partition was 2^32 too large.

**Cause:** It guessed that any object with that key was a response, ignored its other keys, and truncated the partition to 32 bits.

**Fix:** The file is first compared as a result. As a response it may have only the keys that the product writes. Partitions are compared whole.

**Test:** The step `audit commands` of the HTTP API test in `e2e`; the script covers the field named `result`.
