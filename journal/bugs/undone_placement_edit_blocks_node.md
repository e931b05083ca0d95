# An undone placement edit kept an empty node down

`backup/undone_placement_edit_blocks_node`. **Found by** a model tester of the fix in edited_placement_runs_retry_twice.md.

**How it showed:** An empty node started once with a wrong placement. With the correct one it then exited, and said "undo the edit".

**Cause:** The store keeps the digest of its first start.

**Fix:** A store in which no group has logged or applied an entry takes the config's digest, as an empty directory does. Peers refuse a node with
another table, so it receives no entry. For a store that has entries, the error names the remedy, which is to delete that data directory.

**Test:** `TestEmptyNodeAcceptsThePlacementAfterARefusedEdit` in `internal/process/daemon`.
