# A module was active before the protocol that it needs

`module_active_before_its_protocol`. **Found by** a model tester, on real processes.

**How it showed.** As `role_unchecked_before_protocol_4`, a leader whose catalog lagged ran a command without its required role. As `untracked_payment_reported_final`, a module with `OnUpdate` was deployed below protocol 4, and missed a return. As `on_rejection_old_control_leader`, an older control leader accepted an index that it does not know.

**Cause.** An activation carried no protocol version, `OnUpdate` was missing from the checked features, and only the control leader checked them.

**Fix.** The requests that stage and activate a version carry the control group's protocol version, with which the leader stamps its entries. No entry changes, so this needs no new protocol. `OnUpdate` is refused below protocol 4. The receiving node and `module deploy` repeat the check. A request by another client that reaches only older nodes is still unchecked: see [`old_nodes_accept_later_feature`](old_nodes_accept_later_feature.md).

**Test.** `TestPartitionAdoptsTheProtocolOfADeploymentBeforeItsNodeHearsOfIt` in `internal/protocol/partition`, `TestLaterPaymentsNeedTheirProtocol` in `internal/library/schema`, and `TestNodeRefusesAFeatureOfALaterProtocol` in `internal/process/server`.
The script of `role_unchecked_before_protocol_4` needs `cluster bootstrap` in its set-up since [first starts do](restored_bootstrap_markers.md), and passes with it.
