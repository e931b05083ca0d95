# A node with a read-only config starts without a directory for its state files (open)

**Found by** a model developer, who added `state_directory`.

**How it shows.** Without that field, the node logs an error and serves. It cannot store revocations, unrecorded operator actions, or the verdict that its cluster is superseded.

**Options.** Refusing the start is safe, but fails every deployment whose config is a Kubernetes Secret until it sets the field. The data directory would work without a setting, but
these files must outlive its loss or rollback. Neither is built.

**Tests.** `TestNodeThatCannotStoreItsStateFilesSelectsADirectoryOrFails` in `internal/process/daemon` is the expected failure.
