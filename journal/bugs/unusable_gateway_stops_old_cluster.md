# A restored node that could not start stopped the old cluster

**Found by:** A model tester, by reading; another showed it on real processes.

**Symptom.** A restored config had `/OMITTED-PATH-…` in a gateway's URL. The node recorded the restore, which stopped the running original for good, waited 11 s, and only then exited. `OMITTED-CREDENTIAL` and a missing credential file take the same path.

**Cause.** The node read its gateways after the record, and after it had opened its store.

**Fix.** It reads them first. A port in use still shows only afterwards, since the old node may hold it.

**Test.** `TestUnusableGatewayEndsAStartBeforeTheRestoreIsRecorded`.
