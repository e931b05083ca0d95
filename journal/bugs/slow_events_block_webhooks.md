# Requests without a body kept a bank's events out

**Found** by a model tester. 272 connections without a credential got most signed events refused with 429.

**Cause.** A request took one of the 256 slots before its body was read, and so before its signature was known.

**Fix.** Only a signed event takes a slot. The reads have their own limit of 256, at which a new one cancels the oldest, so their memory stays bounded. An incomplete body now gets 503, which a gateway repeats, instead of 400.

**Test.** `TestRequestsWithoutABodyKeepNoSignedEventOut`.
