# The return of a large payment never reached its module

`large_payment_is_never_returned`. **Found by** a model tester, on real processes.

**How it showed.** An ACH transfer had 20,000 remittance lines, which are 4.7 MB as JSON. The event of its return got 204, but the payment stayed `accepted`, without a review. With 10,000 lines it was returned.

**Cause.** The answer to a look-up must repeat the body, and a response was cut at 4 MiB. That counts as an outage, which causes no review. [An earlier fix](large_payment_invalidates_listing.md) had raised the limit only for listings.

**Fix.** The response to a send or a look-up may have 4 MiB more than four times its intent's body, which allows for indentation. The listing's 68 MiB for every call would let a faulty gateway fill a node's memory.

**Cost.** None for small bodies.

**Test.** `TestResponseCanRepeatALargeBody` in `internal/protocol/executor/httpgateway`.
