# modules/discard_misses_unblocked_send

**Found by** reading the code, and reproduced in a Go test. A send committed after `sends discard` had succeeded, if a deployment had just unblocked it or moved its home.

**Cause.** Unblocking cleared the send's failure, by whose time a discard selects. A partition without failed sends recorded no discard, although one could be on its way there.

**Fix.** From protocol 3 a send keeps its failure until it commits, and every partition records the discard of a handler.

**Cost.** Unblocked sends use the fuel share of retries. A discard of nothing succeeds. A moved send's first failure and the discard are dated by two partitions' clocks, so their order is exact only to the skew.

**Tests.** `TestDiscardWaitsForASendThatADeploymentHasUnblocked` and `TestDiscardDropsASendOnTheWayToItsHome` in `internal/core`.
