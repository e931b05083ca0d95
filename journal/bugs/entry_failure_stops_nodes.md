# A defect in one partition's entry stopped whole nodes

**Found by** a model reviewer, from reading. [One input](unknown_field_stops_all_nodes.md) showed it.

**Cause.** Assertions of the state machine and faults of the host took one path, which ends the process. Nothing recovered a panic.

**Fix.** `Machine.Apply` recovers, and returns `group.ErrEntryFailed` unless the store, a corrupt value, the sandbox or the build's protocol range explains the failure.
The replica stops with its data, gives up its leader and its memory, and publishes the reason. The node stays ready. The simulator still counts it as a fault.

Rebuilding the replica instead would heal a failure that only one has. It was rejected because a defect makes all five ask for a rebuild at once.

**Limits.** A panic in the control group, or outside `Apply`, still ends the process. Only a node that hosts a halted replica has the reason.

**Test.** `TestEntryThatFailsEverywhereHaltsOnlyItsPartitionUntilABuildCorrectsIt` and `TestPartitionOutlivesAnEntryThatFailsOnlyOnItsLeader` in
`internal/protocol/node`, and `TestOnlyAFaultOfTheHostStopsTheNode` in `internal/process/daemon`.
