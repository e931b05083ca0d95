# A node with an old catalog omitted preserved fields

**Found by:** An independent model tester (`contracts/stale_node_omits_feed_fields`).

**How it showed:** Just after a repaired split, about 1% of the answers of a node that had missed a deployment and its rollback lacked a field.

**Cause:** The conversion skipped field numbers that the node's cached catalog did not declare.

**Fix:** Such a number makes the node confirm its catalog with the control group and convert again, or answer `unavailable`. Other pages need no
control group. Each row is scanned once more. The script now finds 0 of 7,260 answers wrong.

A field of a version that the control group itself had lost was still omitted. The node now also reads the partition's staged versions. If none of
those declares the field either, the row has `row_error` and its bytes. Refusing the page instead would stop every consumer at that row.

**Tests:** `TestRowWithAnUnknownFieldNeedsTheCurrentCatalog` and `TestFieldOfADeploymentThatTheControlGroupLostIsNeverOmitted` in `internal/process/server`.
