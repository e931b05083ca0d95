# A session token did not count toward a tenant's rate

`session_token_bypasses_tenant_rate`. **Found by** a model tester.

**How it showed.** Commands with a token of 70 KiB grew the archive 17 times as fast as the rate allows.

**Cause.** Only the body of an HTTP request was charged.

**Fix.** The URL and all headers but the bearer token count, toward the rate and the node's memory.

**Test.** `TestHeadersCountTowardTheRateOfTheirTenant` in `internal/process/server`.
