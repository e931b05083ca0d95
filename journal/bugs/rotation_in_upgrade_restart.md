# A key that is replaced in the upgrade's restart stops the proofs of a small group (open)

The rest of `operations/key_rotation_idle_partition`. **Found by** a model tester, by reading that fix; shown in a test of the partition, not on real processes.

**Cause:** Earlier releases did not store a node's signing key, so the first start of this build knows only the config's. In a group of one or two replicas, every
majority includes that node, and only its old key can certify the new one.

**Why it stays open:** The old private key is then on no machine, and a verifier that accepted a membership without its signature would accept a forged one.
Commands continue, the node logs an error, and one start with the old key gives every receipt its proof.

**Test:** `TestKnownBugGroupOfTwoHasNoProofsUntilAReplacedKeyReturns` in `internal/protocol/partition` has the expected failure, and asserts that remedy.
