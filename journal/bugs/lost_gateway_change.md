# A restore lost a change of the gateway, and paid again

`backup/lost_gateway_change`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The gateway's URL changed after the backup. The restored cluster matched against the backup's URL, found
nothing, and paid 10 resubmitted claims again.

**Cause.** Only the log recorded key scopes, just before the first payment in each, so the record was lost with the
payments.

**First fix, in part.** Nodes recorded their scopes in the archive, in the background. A scope that had paid before its record was written stayed undetected.

**Fix.** Nothing is sent in a scope until its log entry is [stable](../stable-decisions.md#gateways), and a restore takes the gateways from the log.

**Test.** `TestPermissionTakesEffectOnlyOnceItIsStable` in `internal/protocol/executor` fails without the fix, and `TestColdStartWithAnEarlierCredentialRepeatsNoPayment` covers the cold start.
`TestAcknowledgedDecisionsAndGatewayChangesSurviveARestore` runs on real processes.
