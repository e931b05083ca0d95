# K28: timeouts of archive reads, and a Pebble that does not close

**Found by:** Developers' runs ([promise-check.md](../promise-check.md)), listed by an independent model tester. Neither had been traced.

## The archived feed

**How it showed:** `contracts/slow_archive_stops_feed` gives a real node an S3 stub that takes 0.8 s for each read. On `fc25118`, all 14 requests in 20 s got 503.

**Cause:** A page needs a listing and up to four reads in sequence. They ended with the request, after 1.4 s, and each retry began again.

**Fix:** The fetch continues for 10 s, and a late page waits for a retry. The script now gets it with its third request.
`TestRetryGetsAFeedPageThatASlowArchiveReturnedLate` fails without the fix.

**Cost:** A partition keeps up to four pages for a minute. An archive that hangs occupies its four fetches for 10 s, during which others are `overloaded`.

The rate on S3 is unchanged. The proof of an archived leaf had the same fault and has the same fix: a replica keeps up to 64 late reads for a minute.
`TestRetryGetsAProofThatASlowArchiveReturnedLate` fails without it.

## Pebble

**Cause:** After a checksum mismatch, Pebble 2.1 looks for a flipped bit, for its error message, by computing the block's checksum up to 327,680 times. `Close` waits
for a compaction that is doing so, and the engine is abandoned after 2 s. That reproduces the symptom with a block of 1 MiB; the original runs left no stack trace to compare.

Every file operation of an abandoned engine then blocked, so the compaction never ended, and the engine kept its memory until a restart.

**Fix:** Those operations fail instead, up to 10,000 times. The pending `Close` then finishes once the search has. With the block of 1 MiB it took 18 s; without the fix,
it had not after 70 s. `TestAbandonedEngineStillClosesAfterItsBackgroundWork` fails without the fix.

**Cost:** The search has no cancellation, so it still takes one core, and the engine its memory, for that time. The node rebuilds meanwhile.
