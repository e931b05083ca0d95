# The command gate opens by itself after an accepted gap

**Found by** a model developer, in a test of one partition.

**How it showed.** The nodes started from old disks, and the archive was lost too. After `archive accept-gap`, the version that a lost deployment had barred took commands. Payments were held.

**Cause.** The search for lost decisions read only the segments that remained, and took their absence for the absence of a deployment.

**Fix.** An epoch that began at an accepted gap has the decision `unreadable:archive`, like a restore onto a new archive.

**Tests.** `TestColdStartAcrossAnAcceptedGapStopsCommands` in `internal/protocol/partition`.
