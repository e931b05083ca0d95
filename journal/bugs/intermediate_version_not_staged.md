# After a restore, a lagging partition lacked intermediate versions

**Found by** a model developer, by reading, with [caller_active_before_callee](caller_active_before_callee.md).

**Cause.** A restore rolled out only each module's newest activation. A partition whose archive ended two deployments earlier never got the version between. A send that only that
version can take would stay blocked there.

**Fix.** The recovered deployment lists its module's versions that only some partitions have, and its rollout stages them first.

**Cost.** A lagging partition activates the newest version only after those transfers.

**Test.** `TestRestoreStagesIntermediateVersionsOnALaggingPartition` in `internal/protocol/control` fails without the fix.
