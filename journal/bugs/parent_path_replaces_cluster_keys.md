# A restore to `../DIR` replaced another cluster's archive key

`parent_path_replaces_cluster_keys`. **Found by** an independent model tester. It was a regression of [an earlier fix](parent_path_overwrites_other_file.md), and never released.

**How it showed:** In a working directory that was entered through a symbolic link, `backup restore ../DIR` and `cluster create ../DIR` accepted the directory of an existing
cluster, and replaced its `cluster.json`; the restore also replaced its `archive-keys`. A backup's `--url` and the feed's `--output` went to a path beside the link.

**Cause:** Atomic writes resolved `..` as the kernel does, while the checks and all other paths still removed it lexically.

**Fix:** The command line resolves `..` in every path before a command runs, and stores and clusters use the same function. A node config's paths follow that rule too, with one exception:
a released build may have put data at the lexical path, so that path stays if only it exists. If both exist, the node refuses to start.

**Tests:** `TestCommandsResolveParentPathsAfterALink` and `TestNodeConfigResolvesParentPathsAfterALink` in `e2e` fail without the fix.
