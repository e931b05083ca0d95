# A distant location never returned

`regions/distant_location_never_returns`. **Found by:** A model tester.

**Symptom.** A location that trailed by 350 ms stayed unreachable after its first outage.

**Cause.** Its return needed a lag of 300 ms, although its exclusion needed more.

**Fix.** It returns at 550 ms, which the eight calls of a segment can afford. A slower one would be excluded by the next
segment.

**Cost.** None.

**Test.** `TestDistantLocationReturnsAfterAnOutage`.
