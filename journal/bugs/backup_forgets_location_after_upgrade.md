# `backup create` accepted an empty mount point that an earlier build had recorded

`backup_forgets_location_after_upgrade`. **Found by** an independent model tester. It was a regression of [an earlier fix](parent_path_replaces_cluster_keys.md), and never released.

**How it showed:** With `..` in `--url`, a linked working directory and a missing mount, the backup went to the local disk.

**Cause:** The record of used locations was compared as text. It had the path through the link, and the command now had the resolved one.

**Fix:** Both paths are compared with their links resolved.

**Test:** `TestCommandsResolveParentPathsAfterALink`, step `location that was recorded through the link`, fails without the fix.
