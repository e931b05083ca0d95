# A key rotation after a move away and back stopped proofs and moves

**Found by** a model tester, on real processes. A node was drained, activated again, and later restarted with a new signing key while one peer was dead.

**Cause.** A move back reuses the earlier membership, so the newest one names a node that has left. The choice of the closest membership weighed a changed key like
another node, and preferred the newest of equals. The leader asked that membership to sign, and got no majority.

**Fix.** Another node outweighs any number of changed keys.

**Test.** `TestKeyRotationAfterAMoveAwayAndBackKeepsProofs` in `internal/protocol/partition`.
