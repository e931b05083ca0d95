# The listing ignored the gateway's rate limit

**Found by** a model tester.

**How it showed.** A bank that enforced `requests_per_second` refused pages with 429, and each refusal began the listing again.

**Cause.** Pages were requested back to back, outside the executor's limiter.

**Fix.** Pages take at most half of the rate, wait for `Retry-After`, and slow down after a 429. The limiter was not used: it divides the rate by backlog among nodes that make no call during a hold.

**Test.** `TestListingKeepsTheRateLimitAndRetryAfter` in `internal/protocol/partition`.
