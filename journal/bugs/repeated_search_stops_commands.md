# A restored partition served, and then refused commands for a second search

**Found by** a model, when `TestSecondRestoreMatchesTheFirstLoss` failed once. It made the test wait. A model tester showed the bug on real processes, and restored the test.

**How it showed.** One node with two partitions was restored with `--no-roll-forward`, from an S3 mock that answered after 150 ms. Both partitions gave receipts once the node was ready.
4.7 s later, one refused commands for 2.7 s, and the manual's advice to wait for `/readyz` did not help.

**Cause.** The manual hold gives every partition the earliest start of the loss. That began a new search for lost deployments, for which commands waited as for the first.

**Fix.** A rollout stages a version everywhere before it activates it anywhere, so a partition has staged each deployment that precedes its own start. Unless a staged version bars an active one, the second search
can bar no active version. It then runs beside the commands, and the bars of the first search stay in force. With such a staged version, commands still wait, since the search may bar them.

**Cost.** Each earlier start decodes the partition's staged manifests once more.

**Tests.** `TestEarlierStartOfAHoldStopsCommandsOnlyIfAStagedVersionCanBarThem` and `TestEarlierStartOfAHoldKeepsTheBars` in `internal/protocol/partition` fail without the fix. On real processes, two runs then had no refusal.
