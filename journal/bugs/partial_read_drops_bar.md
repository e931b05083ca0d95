# A partial read of lost deployments dropped a bar

**Found by** a model reviewer, by reading the fix that [repeats those reads](unreadable_deployment_bars_nothing.md). It was shown in a simulated partition.

**How it showed.** With discarded segments that were unreadable in turn, a replica took the commands of a version that one of its reads had found barred.

**Cause.** Of two partial reads it kept the longer list, and it ignored the first two.

**Fix.** A replica keeps the union of all its reads in an epoch. That costs nothing.

**Test.** `TestPartialReadsKeepTheUnionOfTheirBars` in `internal/protocol/partition`.
