# A gateway that was added later inherited an old reconciliation

`effects/gateway_added_after_cold_start`. Found by: an independent model tester.

**How it showed.** Long after a cold start and its `end-reconciliation`, a gateway without `lookup_url` was added. 10 of 10 payouts went to review unsent.

**Cause.** Every new outbox copied the time of the partition's first cold start, in case lost history had its first intent.

**Fix.** From protocol 3 the leader logs its configured gateways with the end of a reconciliation. Those get their outboxes then, still under reconciliation, and later ones start without it.
A restored cluster keeps the old rule, since its config is the backup's and may lack a gateway that lost history called. There `quorate status` shows the new gateway's payment hold.

**Cost.** `quorate status` shows a configured but unused gateway as reconciling.

**Test.** `TestGatewayThatIsAddedAfterAReconciliationDoesNotInheritIt` fails without the fix. Since [every cold start holds payments](old_disks_pay_twice.md), the script's
`end-reconciliation` is refused, which defeats its set-up. With an `effects match` before that step, it has 10 payments.
