# Nodes continued a chain that had been deleted

`losses/deleted_backup_breaks_later_backups`. **Found by:** A model tester.

**Symptom.** Nodes that could not list reported backups as complete after `delete` had removed their parent
(`backup_chain_broken_unnoticed`), or `prune` their parts (`prune_deletes_running_backup`).

**Cause.** `delete` ignored the nodes' next parent, `prune` judged an incomplete backup by its age alone, and the nodes
took any failed listing for a missing permission.

**Fix.** `delete` refuses that parent. An incomplete backup is abandoned only once a later one is complete. A listing
that fails with another status than 403 begins a new chain.

**Cost.** The last backup of a cluster that is gone needs a flag. Failing listings cause full backups.

**Test.** `TestDeleteRefusesTheBackupThatTheNodesContinue`, `TestPruneKeepsABackupThatStillRuns` and
`TestNodesBeginANewChainIfAPermittedListingFails`.
