# A restore lost a change of the gateway, and paid again

`backup/lost_gateway_change`. **Found by:** An independent model tester, on fc25118.

**Symptom.** The gateway's URL changed after the backup. The restored cluster matched against the backup's URL, found
nothing, and paid 10 resubmitted claims again.

**Cause.** Only the log recorded key scopes, just before the first payment in each, so the record was lost with the
payments.

**Fix.** Each node records its scopes in the archive at its start and when they change. A restore writes every scope
that was in use after its cut, by those records and by the discarded entries, into the configs as `lost_scopes`. If one
differs from a node's own, the hold needs a statement, and an intent that a look-up does not find needs review, until
that reconciliation ends. Reading only the discarded entries was rejected: they are archived up to 2 s after the
payment.

**Cost.** One listing and one read of the archive at each start of a node. A scope that never reached the archive, or a
lost archive, is still not detected.

**Test.** `TestRestoreNoticesALostChangeOfTheGatewayURL` (e2e/restore_cut_test.go) fails without the fix;
`TestLostScopeAppliesOnlyToTheReconciliationOfItsRestore` covers the executor. The script pays 100,000 of 100,000 cents.

**Still open.** A lost archive now keeps payments held as `unrecorded-period`. By reading, a scope that never reached the archive is still not detected, since nodes record it in the background. The README lists it without a test.
