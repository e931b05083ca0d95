# Retained logs kept a node with a full disk stopped

**Found by** a model tester, on real processes.

**How it showed.** Another file filled a node's disk while the node was stopped. It then waited without end for 256 MiB of free space, while its retained logs held 312 MB. The runbook forbids deleting them.

**Cause.** Only the maintenance of a running store made the files give way, and the store had failed.

**Fix.** The node removes its retained logs before it waits for space. An absent replica may then need a snapshot.

**Test.** `TestFullDiskLosesOnlyItsRetainedLogs` in `internal/process/daemon`.
