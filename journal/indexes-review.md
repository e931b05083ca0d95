# A payer module from the docs, and a test of indexes

A model that had not written [indexes](secondary-indexes.md) or [jobs](jobs.md) first used them from the manual alone, and then read the code. Everything ran on five real processes on three cores of a busy machine, on `e02ad74c`.
Expiry, the tenant's feed and the large deletion ran with the first two fixes below. Times are single runs.

## From the docs

The module has a review queue, a look-up by control number, repricing, a weekly payment run and ACH returns, with three indexes, two jobs and no cursor of its own. It compiled, passed `sdktest` and deployed at the first attempt.
The manual lacked the argument of a completion handler, and that `listJobs` is a generator. With 40,000 claims on 8 partitions:

| Task | HTTP | Go | TypeScript | Command line |
|---|---|---|---|---|
| 9,575 pended claims in pages of 100; of 1,000 | 0.93 s; 0.28 s | 0.55 s; 0.18 s | 0.93 s; 0.27 s | One page of 2: 41 ms |
| Look-ups a second, one at a time; 100 or more at once | | 210; 1,620 to 1,840 | 160; 760 to 1,080 | With a file: 2,160 |
| The same file's look-ups with a tenant's token | | | | 84 |

The last is the worst gap. It is the tenant's rate, which a scan uses once for each partition, and the manual now gives the figure. Repricing 12,794 claims took 2 s, and 40 payments with 10 returns summed exactly.

## What held

| Promise | Tried |
|---|---|
| A tenant reaches only its own data | Seven faulty ranges in the handler; cursors of tenants that sort before and after it, one of which extends its name; a job over a shared index, one for another tenant's entity, and another's job ID; the routes of jobs, failures, payments, effects and metrics; the feed after a job and a payment |
| Order, and each entry once | Six indexes over about 8,000 rows against an independent model, in pages of 1 to 1,000: extreme integers, empty strings, bytes 0 to 2, Unicode, the longest keys and IDs, lists of scalars and structs, filters, rejected transactions across partitions |
| An index equals its table | The same comparison after a rolling upgrade from `9722a29`, a build under writes, a changed index, a rollback and its reversal, a deleted disk, a cold start, and a restore that rolled a build forward; row counts after expiry. `audit replay` passed before and after the restore. |
| Below protocol 4 | The deployment is refused by the old build, by mixed builds and before `finalize-upgrade`. |
| Strong and session pages | 1,404 reads after receipts of transactions over three entities, and 909 of a session that only reads, while one or two nodes were paused at a time. None was stale. |
| No partition is omitted | With a partition's majority paused, both kinds of page failed after 1.5 s and named it. |
| Calls | A called query scans twice in one run. Called by a command, it is rejected. |
| An oversized row | Scans fail with the cause until the row is changed. |

A renamed or retyped key field is refused by the deployment, and a float by the build. The deletion of a retired index after its hour was not tried.

## What failed

| Fault | Result |
|---|---|
| A truncated cursor repeated rows, and a changed one omitted them, without an error | A checksum of the index and the position replaces the index's ID in the cursor. |
| The scrub read no key before the ledger's prefix: index entries and states, finished keys, declined keys, deferred deletions and gateway configs. Only comparisons and read checks covered them. | Two more ranges, from protocol 4. Adding them to the existing rotation made `TestScrubFindsStateThatNoCommandReads` fail, rightly: every other range was read less often. They rotate by themselves. |
| Deleted entries count toward no limit | [Open](bugs/deleted_index_entries_are_uncounted.md) |
| A query that scans and reads remote entities logs its pages with each attempt. With 2.2 MB of pages and two such reads it timed out; with 0.75 MB it took 0.24 s. | The manual says so. |
| The tests of package `hazard` failed under `GOFLAGS=-trimpath` | They ask `go env` for GOROOT. |
