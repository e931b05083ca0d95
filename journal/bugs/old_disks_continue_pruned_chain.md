# Write-only nodes on old disks continued a chain that prune had deleted

`old_disks_continue_pruned_chain`. **Found by** a model tester, by reading [the early backup](accepted_loss_leaves_no_backup.md), and then twice on three real nodes. With `s3:ListBucket` the same steps passed.

**How it showed.** The disks were copied, `backup create --on-nodes --full` began a new chain, and `backup prune` deleted the old one. The disks returned, and the loss was accepted.
The nodes completed two incremental backups whose parent was gone. None of the three stored backups restored, and that would have lasted until `full_interval`.

**Cause.** Without a listing, the nodes trust the chain on their disks. `prune` keeps only the chain that current disks remember.

**Fix.** Without a listing, a backup asks each leader for its commit position first, and is full if a group has another epoch than in the last backup. Old disks of a majority always begin one.
The schedule's own epochs would not do: `backup create --on-nodes` has none.

**Cost.** For write-only nodes, one more request for each group in an incremental backup, and one full backup for each cold start or forced recovery.

**Test.** `TestWriteOnlyNodesOnOldDisksContinueNoPrunedChain` in `internal/protocol/node`.
