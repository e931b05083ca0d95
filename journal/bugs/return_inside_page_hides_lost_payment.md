# A return during a page hid a lost payment

**Found by** a model tester, from reading the code, and then shown on real processes. It was never released.

**How it showed.** A bank counted its payments, returned one, and then selected a page by offset. Matching recorded 29 of 30 lost payments; `3cee434d` recorded all.
So it did if a page lacked one payment while another one was returned.

**Cause.** The lower `payment_count` came one page after the shift, and only the last page was read again. The skipped payment preceded it. The final count passed, since any return excused one missing payment.

**Fix.** The last two pages are read again. Each key that has left them proves a return of a payment that was read, and so excuses nothing. That was taken for an exact count if the cursor is an offset,
which [it is not](return_excuses_omitted_payment.md).

A first version took each key that a repeated page passed over for returned. Random listings showed that a second return can skip such a key, which then came back as a repeat
(`TestReturnInsideARepeatedPageReportsNoRepeat`). The final one hid and repeated nothing in 100,000 of them.

**Cost.** Three further calls for each fall of the count instead of two, and the keys of one more page in each stored segment.

**Test.** `TestReturnBetweenTheCountAndTheRowsOfAPageHidesNoLostPayment` and `TestReturnDoesNotExcuseAPageThatLacksAPayment` in `internal/protocol/partition` fail without the fix.
