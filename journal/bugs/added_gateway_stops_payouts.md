# A gateway that was added after an ordinary hold stopped all payouts

**Found by** a model tester.

**How it showed.** Long after a reboot, a rolling restart added a gateway without `list_url`. It got a hold, which stops every gateway.

**Cause.** Only `end-reconciliation` limited the cold start to the gateways of that time, and an unaided release omitted that step.

**Fix.** From protocol 5 the release does it too. A cluster whose hold ended earlier needs one `end-reconciliation`, since no log entry says which gateways it had.

**Test.** `TestGatewayThatIsAddedAfterAReconciliationDoesNotInheritIt` in `internal/protocol/partition`. It used to require the inherited hold between the release and the operator's command, and now does so only for protocol 4.
