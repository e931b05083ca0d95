# A key that is replaced in the upgrade's restart stops the proofs of a small group (open)

The rest of `operations/key_rotation_idle_partition`. **Found by** a model tester, by reading that fix; shown in a test of the partition, not on real processes.

**Cause:** Earlier releases did not store a node's signing key, so the first start of this build knows only the config's. In a group of one or two replicas, every
majority includes that node, and only its old key can certify the new one.

**Why it stays open:** The old private key is then on no machine, and a verifier that accepted a membership without its signature would accept a forged one.
Commands continue, the node logs an error, and one start with the old key gives every receipt its proof.

**What is left of it:** The third release stores its keys, and this build runs beside no earlier one. On two real nodes, a key that changed in the restart from the third release to this build was certified, and the next receipt had its proof.
The case remains for a data directory of the first two releases. A node [refuses a new key with a new `cluster_secret`](secret_and_key_rotation_ends_proofs.md). In its first start after the third or fourth release it cannot tell
whether the key is new, and so refuses any new secret before it overwrites their stored keys (`TestFirstStartAfterAnUpgradeRefusesANewSecret` in `internal/process/daemon`).

**Tried:** A node of a group of one or two replicas exits if the membership lists a key that it lacks. On two real nodes with new keys and a new `cluster_secret`, the node then exited with the remedy, and no command succeeded.
Without the change, commands succeeded and their proofs timed out. The remedy is the same, so the exit only widens the stall, also to the node's other groups, and makes it permanent if the old key is gone. It was discarded.

**No fix is possible on the nodes.** A verifier needs the signatures of a majority of the last membership, which in such a group includes the replaced key. That key is in no config or data directory, and no process that has it can still run,
since this build refuses peers of those releases. Only its holder can supply it, or the audit authority can found a new membership, as a restore does.

**Test:** `TestKnownBugGroupOfTwoHasNoProofsUntilAReplacedKeyReturns` in `internal/protocol/partition` has the expected failure, and asserts that remedy.
