# A distant control leader made `status` call no zone survivable

**Found by** a model tester, on real processes with a round trip of 280 ms.

**Cause.** The request takes two round trips, and had 500 ms. No answer counted as no majority.

**Fix.** The timeout grows by three round trips to the farthest neighbor, and a group whose leader does not answer is unknown.

**Test.** `TestZoneIsSurvivableOnlyWithEvidence` in `internal/process/server`.
