# A long receipt search timed out on every retry

`history/receipt_search_times_out`. **Found by:** An independent model tester, on fc25118.

**Symptom.** A search of 255,000 leaves answered 503 in 5 of 5 tries.

**Cause.** Each request began the search again.

**Fix.** A replica keeps up to 256 unfinished searches, and a retry continues one.

**Cost.** A long search may need several requests.

**Test.** `TestRetryContinuesAReceiptSearch` fails without the fix. The script passes, but in that run every first
request finished in time, so only the test shows the continuation.
