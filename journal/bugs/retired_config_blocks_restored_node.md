# A retired config kept a restored node from starting

`operations/retired_config_blocks_restored_node`. **Found by** an independent model tester.

**How it showed:** n3 was removed, and a restored cluster was later copied into the same directory. Its n3 exited with `unknown field "format_version"`.

**Cause:** The fix of K17 gave its list of removed peers the name that `cluster remove` gives a retired config.

**Fix:** The list is `nN.json.removed-peers`. No release has written the former name.

**Test:** `TestRetiredConfigIsNotReadAsTheListOfRemovedNodes` in `internal/process/daemon`.
