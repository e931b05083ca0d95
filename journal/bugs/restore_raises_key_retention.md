# A restore brought back a longer `key_retention`

**Found by** a model tester, by reading. A test on real processes showed the restored config, but no second payment was staged. It has no script.

**How it showed.** An operator lowered `key_retention` after the backup. The restored configs had the old value, so without a `lookup_url` an intent could be sent again after the gateway had forgotten its key.

**Cause.** Only the backup's config supplied the value.

**First fix, in part.** Nodes recorded it in the archive, in the background, so a change could be lost.

**Fix.** Leaders [log their gateways](../stable-decisions.md#gateways), and a restore takes the shortest retention that a partition has logged last. History of an earlier protocol has no such entry, and gets the manual hold.

**Test.** `TestAcknowledgedDecisionsAndGatewayChangesSurviveARestore` runs on real processes.
