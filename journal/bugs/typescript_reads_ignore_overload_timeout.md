# The TypeScript client's reads ignored `overloadTimeoutMs`

`typescript_reads_ignore_overload_timeout`. **Found by** a model tester, by reading why a tenant's feed outlasted that timeout on real processes.

**How it showed.** Against a scripted node, a query that met only excess load was retried for all of its 30 s.

**Cause.** A node answers `Quorate-Direct` only to a command, so every refused read counted as possibly executed. The tests' scripted nodes sent that header to all.

**Fix.** Only a command's unknown outcome exempts it. Pages of the feed and of an export stay exempt, now on purpose: a tenant's reader that is behind is told to wait for 2 s or more.

**Test.** "excess load ends a query at overloadTimeoutMs" and "a page of the feed waits out a tenant's rate" in `clients/typescript/test/retry.test.ts`.
