# A rekey with the old config succeeded while a location was replaced

**Found by:** The model that fixed [the same bug for a growth](rekey_during_growth.md); a model tester repeated it on real processes.

**Symptom.** The nodes had begun to copy the archive to a new third location. A rekey of the three old ones exited with 0, so the operator could delete the key of the new one's copies.

**Cause.** Until the proposal, which follows the first copy, only the new location showed the change.

**Fix.** Before the copy, the members get `repair/joins/ARCHIVE-GENERATION`. A rekey refuses the record of the committed generation, at its start and before it retires a key.

**Cost.** One empty object for each change. After an abandoned replacement, it must be deleted before a rekey; the error names it.

**Test.** `TestOldConfigSeesThatALocationIsBeingReplaced` in `quorumstore`.
