# One service left the others no memory for streams

**Found by** a model tester.

**How it showed.** With 260 streams of one token stalled within a batch, a command of 100 KB from another service or a tenant got `overloaded`.

**Cause.** A stream ended only at its caller's share of a budget that was a quarter larger. For a service that is 358 MiB, exactly the part of the ordinary budget that is open to others than operators.

**Fix.** A stream ends at twice its caller's share of the ordinary budget. One service then stops at 319 MiB and leaves 40; one tenant stops at 123 MiB instead of 96.

**Test.** `TestServicesUnfinishedBatchesLeaveMemoryForOthers` in `internal/process/server`.
