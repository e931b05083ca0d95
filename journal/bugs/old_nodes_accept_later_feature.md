# A deployment that reached only earlier releases ran without its feature

`old_nodes_accept_later_feature`. **Found by** the model that fixed [`module_active_before_its_protocol`](module_active_before_its_protocol.md), by reading.

**How it showed.** Below protocol 4, a client other than `quorate module deploy` sent a module to a node of an earlier release, and the control leader ran one too. Neither refused the feature,
and this build's leaders then ran the module with the feature ignored: without its `RequireRole`, or with an untracked payment.

**Cause.** The check was in the command line, the receiving node and the control leader. A partition made none.

**Fix.** The activation stands, since refusing it would split the partitions between two versions. But this build refuses the module's commands and queries as `unavailable`, and names `finalize-upgrade`, until
the partition's protocol has every feature of that version and of its callees and receivers (`partition/versiongate`). No entry changes. What a leader of an earlier release admits is beyond any fix, and is part of `K8`.

**Cost.** Such a module stops from the upgrade of its leader until the finalization or a rollback. Below protocol 4, a replica reads each active artifact once.

**Test.** `TestVersionFromAnEarlierControlLeaderRunsOnlyUnderItsProtocol` in `internal/protocol/partition`.
