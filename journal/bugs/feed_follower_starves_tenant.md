# Following the feed used up a tenant's rate

`feed_follower_starves_tenant`. **Found by** a model tester, on real processes.

**How it showed.** Beside one `feed read --follow`, 30% to 80% of a tenant's commands were refused, although its feed was almost empty.

**Cause.** Any caller's record ends a long poll, and each page cost 100 requests of the rate that commands share.

**Fix.** Pages have a rate of their own, by the bytes read, and wait for it instead of being refused. Each costs the rate for commands one request, which is at most a tenth of it.
A tenant can therefore cause up to twice the work on a node. Holding the poll until the tenant has a record was not built: with 64 partitions, the polls' timeouts alone exceeded the rate.

**Test.** `TestPageOfTheFeedCostsOneRequestOfTheRateForCommands` in `internal/process/server`, and `TestPagesArePacedByARateOfTheirOwn` in `internal/process/tenantlimit`.
