# A restore gave lost payments to a version that does not book them

`restore_activates_unbooking_version`. **Found by** an independent model tester.

**How it showed:** A restore ended before the deployment of today's claims module. The second release's module accepted each lost payout without booking it, and the hold ended.
Claims that were resubmitted in another order paid 20,000 cents for 10,000, although today's module had been deployed again by then.

**Cause:** `Module.Required` bars a rollback to that module, but only the lost history knew the requirement. A module gets each lost payment once.

**Fix:** Nodes record each version that has `Module.Required` in the archive. Matching reads the records of the lost period, and keeps a payment open while the active version lacks a
required name. The next deployment receives it. Reading the restore's discarded entries instead would miss a cold start, a second restore and an unarchived deployment.

**Cost and limits:** One object for each such version. Lost-payment handlers wait for the archive. The earlier version still runs commands. A deployment whose record the archive never
got or has lost, as with `--new-archive`, leaves no trace from which a node could learn the requirement.

**Test:** `TestVersionThatALostDeploymentBarsGetsNoLostPayment` in `e2e` fails without the check.

**Open with `--new-archive`:** Neither the backup nor the new archive differs from that of a cluster without the deployment, so only an operator can know of it.
Withholding every payment until `unrecorded-period` is acknowledged was considered, and not built: `effects acknowledge --all` would then close the withheld payments
unbooked, also where no deployment was lost. `TestVersionThatAnUnrecordedDeploymentBarsGetsNoLostPayment` is the expected failure.
