# A page of intents exceeded the transport's limit

**Found by** a model tester.

**How it showed.** With payloads of 1 KB stored and 48 KB as JSON, no page reached the matching node, and payments stayed held.

**Cause.** The page was bounded before its bodies were encoded.

**Fix.** A page also ends at 4 MiB of JSON, and a body above 2 MiB is replaced by its digest. The rest of the 1 MiB that was read is read again for the next page.

**Test.** `TestScanOfIntentsWithZeroValuesHasBoundedPagesAndAFixedEnd` in `internal/core`.
