# A return between two pages discarded the listing

**Found by** a model tester.

**How it showed.** With a return every 3 s and a listing of 8 s, the hold ended only when the returns did.

**Cause.** Any change of `payment_count` was an error.

**Fix.** After a lower count the previous page is read again, and must overlap its first reading ([the design](../resumable-matching.md)). Each return costs two calls.

**Test.** `TestReturnsDuringTheListingHideNoLostPayment` in `internal/protocol/partition`, with cursors that are offsets.
