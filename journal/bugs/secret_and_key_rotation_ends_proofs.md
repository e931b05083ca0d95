# A new `cluster_secret` together with new signing keys ended all proofs

**Found by** a model tester, on three real nodes. Commands continued, and every `/readyz` was 200.

**Cause.** The previous keys are encrypted under the secret, and were dropped when it changed. No majority of the last membership's keys remained. The manual's advice,
to wait for each node's `/readyz`, could not be followed, since a node with another secret is never ready.

**Fix.** A node stores the public part of its key in the clear. If it cannot recover that key, it exits before it overwrites anything, and names the order that works.
An earlier attempt [exited once the membership showed the mismatch](rotation_in_upgrade_restart.md), when the old keys were already gone.

**Test.** `TestNodeRefusesANewKeyTogetherWithANewSecret` in `internal/process/daemon`. The tester's script now fails in its set-up, at that refusal.
