# An operator's decision was acknowledged after up to 12 s

`decision_waits_for_deferred_segments`. **Found by** a model tester, when a benchmark's `resume` timed out on its busiest partition.

**How it showed.** On 64 partitions at 140 claims a second, five runs of `effects resume --partition 0` took 0.4, 0.4, 0.4, 10.8 and 5.5 s. A decision's segments should be written at once. No answer was wrong.

**Cause.** The leader requested the segments for its last released entry, but stability is judged by samples. While segments are deferred, the queue of samples passes half of its bound, and then takes one in 375 ms.
The first sample after the decision was then a later entry, whose segments nobody had requested.

**Fix.** The entry for which segments are requested is always sampled. In a full queue it replaces the last sample. The same runs took 0.3 to 0.5 s, on a busy machine. There is no cost.

**Test.** `TestDecisionWaitsForNoDeferredSegmentOfALaterEntry` fails without the fix. `TestFullQueueTakesARequestedSampleInPlaceOfItsLast` covers the bound.
