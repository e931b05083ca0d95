# A query that depends on the time starved among transfers

**Found by** a model's reading of the priorities, and confirmed on simulated partitions.

**How it showed.** 32 clients transferred between two entities in both directions, with 10 ms between the partitions. In 20 s each got about 20 receipts.
A query of those entities and of one named after the time got 2 answers.

**Cause.** A command gains priority with the age of its ID, but every try of a query counted as 500 ms old. Once transfers waited for longer, one of them ended each try at a restart.

**Fix** (protocol 3, `internal/protocol/partition/query_waits.go`). The home's leader remembers since when a query has lost conflicts, and logs that wait with each try. It adds to the query's age,
until an equal query is answered. No check of an attempt depends on its priority.

**Cost and limits.** A new field in a query's item. A leader remembers 256 queries, each for 10 s after its last conflict, and a new leader none.

**Overload was not fair.** The queue for the home's own lock was in order of each try's arrival, so a retry joined its end. With 33 clients that repeat a scheduled query on one home without any delay,
11 got all results for 40 s, and 22 none. With scheduled commands, 11 of 33 got none. [A later fix](lock_queue_forgets_retries.md) ended that, and replaced this table with one for all requests. The promises are an answer within 2 s, refusal under overload, and service once that ends.
`TestExcessScheduledQueriesAreRefusedUntilTheLoadEnds` checks those three for the queries: 941 tries are `overloaded`, each within 2 s, none has another error, and every client has its result 4.5 s after the load ends.

**Test.** `TestScheduledQueryProgressesAmongTransfersThatWaitLong` in `internal/protocol/partition` fails without the fix. The query now gets 22 answers.
