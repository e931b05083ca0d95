# A node exits on a disk from before a change of the secret

`old_disk_exits_after_secret_rotation`. **Found by** a model tester, by reading, and then on three real nodes. It came with the fixes of [`secret_and_key_rotation_ends_proofs`](secret_and_key_rotation_ends_proofs.md) and [`rotation_in_upgrade_restart`](rotation_in_upgrade_restart.md).

**How it showed.** The operator changed `cluster_secret` and then one `signing_key`, or upgraded and then changed the secret, each in the documented order. A node then got its disk from before both steps.
It exited at each start, deleted nothing, and advised restarting all nodes.

**Cause.** On that disk, the two steps look like one, which the node refuses because it would lose its previous keys.

**Open.** Only the other nodes know whether those keys are still needed, and the check precedes any connection. Starting anyway would bring back the end of all proofs, which is worse than one absent node.
A node could wait until a majority of each of its groups has confirmed its key; that was not tried. The error now names the remedy for a single node.

**Test.** `TestNodeCatchesUpOnADiskFromBeforeBothRotations` in `internal/process/daemon`, an expected failure. It also requires that the remedy works.
