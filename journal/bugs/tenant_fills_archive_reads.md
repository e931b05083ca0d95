# One tenant takes all archive reads of a replica

**Open.** Found by a model tester, on real processes.

**How it shows.** The archive took 150 ms for a read, and one tenant kept 110 requests for foreign archived leaves in flight. 11 of another tenant's 27 requests for its own old proofs were `overloaded`.
With requests for its own leaves, 31 of 42 were. Without those requests, all 17 succeeded.

**Cause.** A replica allows 64 reads of the archive (`maxArchiveReadCount`), and a node 128 unfinished requests of a tenant. A proof request carries no caller to the partition, so those reads have no shares.

**Why it is open.** No fix was attempted. The refusal is truthful, and a retry can succeed.

**Test.** `TestProofRequestsOfOneTenantLeaveArchiveReadsForOthers`, an expected failure.
