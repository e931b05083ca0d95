# Partitions without a quorum stalled TypeScript calls for the others

`clients/typescript_dead_partition_blocks_others`. Found by an independent model tester, on real processes.

## How it showed

With 4 of 8 partitions stopped, the others had a median latency of 7.9 s, and 3,334 of 20,000 commands failed.

## Cause

A node held each request for 1.5 s to await an election, so first attempts alone took every socket. All retries shared one budget.

## Fix

Once a request has waited in vain, a node holds only ten a second for that partition, and refuses the rest at once. A failure names its partition in a header,
and the client has a retry budget for each unavailable one.

## Cost

After an election of over 1 s, most requests are refused and retried instead of held.

## Tests

`TestFewRequestsAreHeldOnceAnElectionIsOverdue`, and "the retries of an unavailable partition do not delay those of another call".
