# A node did not learn that its peers could not reach its URL

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** A name that is published only while its node is ready kept a restarted node unready, and only the peers logged the cause.

**Cause.** A peer closed the connection of a process that it could not confirm, without a reason.

**Fix.** The peer sends the reason, which the node logs and reports at `/readyz`. The refusal stays, since accepting the process would admit a clone. A ready status before the node can serve would send clients to it.

**Test.** `TestNodeThatItsPeersCannotReachNamesTheCause` in `internal/process/daemon`.
