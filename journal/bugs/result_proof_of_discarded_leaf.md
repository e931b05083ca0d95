# A discarded command could be shown as paid

`result_proof_of_discarded_leaf`. **Found by** reading the verifiers, and confirmed with signed proofs. No release has it.

**How it showed.** A restore discards a command, and a later command gets its leaf index. A client still has the proof of the first, which remains valid for its own epoch.
Given that proof, the proof of the second command's result and its key, `VerifyEffectResult` and `verifyEffectResult` returned `applied`.

**Cause.** A result names the leaf of its intent only by index. The verifiers checked each proof alone, and compared only the partitions and that index.
A shared leaf was not affected, since the wrong leaf has another key mask.

**Fix.** The two leaves must have one epoch, or the two checkpoints one origin. Either puts them in one history. Accepting an index below the origin's parent size was rejected:
an origin does not name its parent's epoch, so the leaf could be from any earlier branch.

**Test.** `TestEffectResultRequiresAnIntentLeafOfTheSameHistory`, and the TypeScript test of effect results.
