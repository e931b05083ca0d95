# A slow zone of one region loses its replicas at once

`passing_fault_moves_replicas`. **Found by** a model tester, by reading and then on real processes. No release had it.

**How it showed.** Three zones were near each other, and the links of one became slow. After a minute, replicas left it with `reason=quorum`, long before `replace_after`, and all were copied back afterwards. Nothing was lost.

**Cause.** A cluster's first ranks count at once, so that a new cluster [gets its spares](../leader-latency.md#spare-replicas) while it is empty. Every change from equal ranks counted as the first, and near zones have equal ranks for ever.

**Fix.** Ranks are the first only if the control leader has seen equal ones for at most 30 s. A near peer counts as distant only after a minute, so a control leader that the fault has elected knows that too.
A new cluster whose zones are measured later waits for `replace_after`.

**Test.** `TestNearZoneThatIsSlowForAWhileKeepsItsReplicas` in `internal/protocol/topology`.
