# K17: removed and cloned nodes were accepted (partly open)

**Found by:** The journal, by reasoning (K17).

**How it showed:** On real processes, a node with an empty data directory fetched its catalog from a removed node. A peer that could not dial n1
refused none of the connections of n1's clone, while it heard n1 too.

**Cause:** The list of members lived only in the data directory. A failed probe of a node's address counted as proof for the dialer.

**Fix:** A node lists removed nodes beside its config, and in the same run now sends the removed one nothing. After a failed probe, a peer refuses a
second process while the first still sends: 233 times in the same run. Neither is told to exit, since either may be the clone. A restart behind a
one-way partition can wait 3 s longer.

A peer that neither reached nor heard the original still accepted the clone, which it cannot tell from a restart behind a one-way partition. It now
refuses both, also at its first contact, if the token lease confirms its URLs. Replies go to the registered URL, so that node could get none anyway.

Two cases stay open, because the node sees exactly what it sees in a run in which it must accept. A machine that has only an old config cannot know of
a later removal. A peer without a renewed lease may have missed its peers' new URLs, and learns them only from processes that it cannot dial.

**Test:** `TestRemovedNodeIsNoPeerAfterTheLossOfTheDataDirectory` in `internal/process/daemon`. `TestCloneIsRefusedWhileItsUnreachableOriginalIsHeard`,
`TestProcessThatItsCurrentAddressDoesNotConfirmIsRefused` and the expected failure `TestLimitCloneOfACutOffNodeIsAccepted` in `internal/process/transport`.

## Removals in the archive

The control group's leader records each removed node in the archive, and a node without a topology reads those before it starts. A machine with only an old config thus accepts a removed node only while it
cannot read the archive, or if the record is not written yet. Clones are as before. **Cost:** Such a start waits up to 3 s for a silent archive.

**Test:** `TestMachineWithOnlyItsConfigReadsTheRemovedNodesFromTheArchive` in `internal/process/daemon`, and `TestAddedNodeHonorsRevocationAndRemovedNodeIsRefused` in `e2e` for the record.
