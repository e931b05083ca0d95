# `operations/zone_loss_splits_gossip`

Found by an independent model tester, on real processes. It has the cause, the fix and the tests of [drained_node_loses_leaders](drained_node_loses_leaders.md).
