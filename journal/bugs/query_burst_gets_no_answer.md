# A burst of slow queries got no answer at all

**Found by** CI, where `TestBenchTimesEachRequestOfTheGoClient` failed once on a busy machine. `3cee434d` fails alike on half a core: with 256 pages of 1,000 rows in flight, none was answered in 30 s.

**Cause.** One task of the apply loop ran every query that had arrived. An answer leaves only after its read check, in a later task. Once the burst took longer than a request's timeout,
all its answers expired, and the retries arrived as the next burst.

**Fix.** A task ends after 50 ms of queries, and the next continues. Requests that arrive meanwhile stay with the admission, which refuses by their wait.

**Test.** `TestBurstOfSlowQueriesLeavesTheLoopTimeToAnswer` in `internal/protocol/partition`. The end-to-end test is unchanged.
With two such benchmarks on one busy core, the previous build answered 13 and 21 pages a second, or none in an earlier pair, and this one 45 and 45.
