# A return could excuse a listing that omitted a payment

`return_excuses_omitted_payment`. **Found by** a model tester, and shown on real processes. No release had it.

**How it showed.** A gateway breaks its contract: its pages lack a payment that `payment_count` includes. It returns a payment from an earlier page during the listing.
The count passed, the omitted payment was not compared, and the hold ended. `3cee434d` refused every listing whose count changed, so its hold [never ended while returns continued](returns_invalidate_listing.md).

**Cause.** Those answers equal the ones of a correct gateway that has returned the omitted payment before its page. No number of readings of the same period tells the two apart while each has a return.

**Fix.** A reading counts by itself only if it has as many payments as its first page counted. Otherwise the period is listed again in slices, each of which must have a constant count and that many distinct keys, all known from the first reading.
Payments only leave a period, so such a slice is complete for good. A slice's duration halves after a failure and doubles after a success, and the end of the confirmed part is stored for the next leader. Ordinary and manual holds have the same rule.

| Attempt | Result |
|---|---|
| A second reading | One return in each reading still hid the payment. |
| Slices instead of the first reading | Rejected: a gateway may widen a period and does not define its ends, so a payment could be lost or repeated at each cut. Slices that only confirm keys may overlap. |
| No slices once the pages have shifted | A key cursor looks like that if the first payment of a page is returned. |
| No slices once a shifted page has kept its next cursor, which proves an offset | The count is not exact even then: within 18 seeds of random returns, one excused an omitted payment. |

**Cost.** Nothing without a return. In the simulator, 30 pages with a random return at every 5th, 9th or 20th call took 118, 111 and 39 calls on average over 12 seeds, and 132 at most.
On real processes, 40 pages with a return at every 10th call took 169 calls. With an omitted payment, the hold had ended after 12 s, and now stayed for the 60 s of the run.

**What is left.** A correct gateway whose shortest period still meets a return in every reading, as one that lists whole days, keeps its hold until a statement: `returns_keep_hold_of_widened_listing`.
Its answers are those of the faulty one, so no reader can end only its hold. A slice also has to fit into one leader's term.
A gateway that neither lists nor counts a payment was never noticed. [An omitted second payment of a key](return_excuses_omitted_repeat.md) followed later.

A second model looked for a rule that ends that hold. The pages exclude an omission only if, from some page on, they show as many distinct keys as that page counts. Otherwise one known key may always have been
returned a little earlier than it was, and a hidden payment fill its place in the count. Trying every page as that start, and not only the first, would end the hold of the expected failure, whose returns are of the payments read last.
With k random returns in a reading, though, each start succeeds with a probability of about 2^-k, so that rule only gains a factor of about k, and needs the time of each key's last page. It was not built.
A look-up shows one key for a call, and so is slower than the listing that the returns outrun. Accepting such a listing again would bring back the hidden loss, which is worse than a hold that a statement ends.

**Tests.** `TestReturnsInBothReadingsExcuseNoOmittedPayment`, `TestContinuingReturnsExcuseNoOmittedPayment` and `TestContinuingReturnsLetAManualHoldEndItsComparison` in `internal/protocol/partition` fail without the fix.
`TestContinuingReturnsLetAnOrdinaryHoldEnd` guards the correct gateway, and `TestKnownBugReturnsKeepTheHoldOfAWidenedListing` is the expected failure.
