# A return during the first page hid a lost payment

**Found by** a model tester, from reading the code, and then shown on real processes. `3cee434d` has it too.

**How it showed.** A bank selected the first page by offset, returned one of its payments, and then counted. Matching recorded 9 of 10 lost payments. With one lost payment, the hold ended unaided.
With the return before the selection, it recorded all.

**Cause.** Every page stated the lower count, so [no page was read again](return_inside_page_hides_lost_payment.md). The returned payment stood in the total for the one that had shifted off the second page.

**Fix.** The first of several pages, also of a slice, takes two calls. The second answer counts if `payment_count` has not fallen, and the first one if both have the same keys. Otherwise the call is repeated.
A first version required equal counts, which would have stopped a gateway that lists snapshots for as long as a return fell between any two calls.
Reading the first page again after the last was rejected: a page that is bounded by bytes need not gain the skipped payment.

**Cost.** One more call for each listing or slice of several pages, and one more call ahead if its pages are large.

**Tests.** `TestReturnBetweenTheRowsAndTheCountOfTheFirstPageHidesNoLostPayment` in `internal/protocol/partition` fails without the fix. `TestReturnBeforeEachSnapshotCostsNoFurtherCall` guards the snapshots.
