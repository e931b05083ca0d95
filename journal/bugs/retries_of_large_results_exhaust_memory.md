# Retries of large results exhausted a node's memory

`retries_of_large_results_exhaust_memory`. **Found by** a model tester, on real processes.

**How it showed.** 4,096 concurrent retries of commands with results of 1 MB, on 24 partitions, ended the node.

**Cause.** A replayed result counted toward no budget: not the entry's, not the node's permits, and not the server's while it waited for its conversion to JSON.

**Fix.** An entry keeps 2 MiB of replayed results, and only the hash of the others, which is all that the output digest needs. Those retries get `outcome_unknown`, and are repeated.
Kept results, and those of queries in the log, are charged like writes. The server reserves a result before it waits for a conversion.

Charging replays to the replicated budget was rejected. It needs a new protocol, leaves the entries of old logs unbounded, and would answer "not executed" for a command that was.

A limit of 16 MiB left 435 MB of results on a node with 64 partitions.

**Cost.** A retry in such a burst can need a further retry. Each replica still reads and hashes every stored result.

**Test.** `TestRetriesKeepBoundedResultsAndTheSameDigest` in `internal/core`.
