# The placement's error named the wrong remedy

`backup/undone_placement_edit_blocks_node`. **Found by** a model tester of the fix in edited_placement_runs_retry_twice.md.

**How it showed:** An empty node started once with a wrong placement. With the correct one it then exited, and said "undo the edit".

**Cause:** The store keeps the digest of its first start.

**Fix:** The error also names the remedy for this case, which is to delete that data directory. The node still exits, so the script, which expects
a ready node, still fails: the store does not record which of the two tables its peers have.

**Test:** `TestRefusesAnEditedPlacement` in `internal/daemon`.
