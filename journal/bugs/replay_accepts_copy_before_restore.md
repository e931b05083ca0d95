# A replay accepted a copy of the archive from before a restore

`replay_accepts_copy_before_restore`. **Found by** an independent model tester, with `backup/replay_accepts_copy_before_restore`.

**How it showed:** `audit replay --cluster` exited with 0 for a copy that had 600 discarded commands and none of the restored cluster's. `archive rekey` had the same gap.

**Cause:** [The comparison](replay_accepts_old_copy.md) used only log indexes, which a restore or a cold start uses again.

**Fix:** A partition's status names the epoch of its last archived entry, and the archive's current history must include it. The partition's current epoch would not do: it may have no segment yet.

**Cost:** Nodes of the earlier releases do not report that epoch.

**Test:** `TestReplayAndRekeyRefuseACopyFromBeforeARestore` in `e2e` fails without the fix.
