# A removed node's last actions never reached the audit trail

**Found by:** An independent model tester (`operations/removal_missing_from_actions`).

**How it showed:** Of six actions that three drained nodes handled just before their removal, at most two were recorded.

**Cause:** A node forwards its actions once a second, but was removed within 250 ms, after which its peers refuse it.

**Fix:** A node's reports block its removal until it has seen that it is leaving without replicas, refuses further actions, and has forwarded all. The
script now finds six. A removal takes up to 1.5 s longer, and that of a running node waits for partition 0. A silent node is still removed, so an
action is now acknowledged only with a replicated record (`../operator-records.md`).

**Test:** `TestNodesRecordTheirOwnRemovalBeforeTheyAreRefused` in `e2e`.
