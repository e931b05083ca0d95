# A tenant's delayed refusals held the budget for headers

**Found by** a model tester.

**How it showed.** One tenant sent session tokens of 78 KB on 200 connections, beyond its rate. Half of another tenant's requests with a token of 5 KB then took 0.5 to 1.1 s, instead of 2 ms.

**Cause.** A refusal waited for up to 1.9 s before its connection counted as authenticated, and so kept its charge in the 2 MiB for large unauthenticated headers.

**Fix.** The connection counts as authenticated first, and the waiting request is charged to its tenant's share of the memory for requests. Beyond that share, about 11,000 small requests, a refusal does not wait.
The other tenant's slowest request then took 12 ms.

**Test.** `TestRefusedTenantsConnectionCountsAsAuthenticated` and `TestTenantsRefusalsArePacedAndCharged` in `internal/process/server`.
