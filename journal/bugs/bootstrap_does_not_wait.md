# `cluster bootstrap` failed right after the nodes' start, and a healthy start logged errors

**Found** by a model. The command got `connection refused`. Nodes logged `cannot authenticate with peer` and `a running node has a history that the archive lacks`.

**Cause.** The command made one attempt, and a node opens its port a second after its start. A waiting peer's 503 counted as a refused handshake.
A founder that has followed a peer reports its history before the archive has it.

**Fix.** The command retries each node for `--timeout`, and names those that it has not reached. A 503 is an unavailable peer. A peer that confirms the new cluster ends the wait before the error, as it did just after it.

**Cost.** With a node down, the command takes its whole timeout.

**Tests.** `TestBootstrapWaitsForANodeThatIsStarting`, `TestUnavailablePeerIsNoAuthenticationFailure`, `TestHistoryOfAConfirmedNewClusterIsNoError`.
