# A node added to a restored cluster refused commands in an archive outage

`added_node_needs_archive`. **Found by** a model, as a lead without a script.

**How it showed:** A node without `nN.json.served` stayed unready for the whole outage, though the runbook promises that commands continue.

**Cause:** Each node learned only from the archive that [its cluster has served](aborted_restore_hides_earlier_cut.md).

**Fix:** Clock replies pass that on.

**Test:** `TestNewNodeOfARestoredClusterServesDuringAnArchiveOutage` in `internal/process/daemon` fails without the fix.
