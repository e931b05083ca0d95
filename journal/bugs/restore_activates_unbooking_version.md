# A restore gave lost payments to a version that does not book them

`restore_activates_unbooking_version`. **Found by** an independent model tester.

**How it showed:** A restore ended before the deployment of today's claims module. The second release's module accepted each lost payout without booking it, and the hold ended.
Claims that were resubmitted in another order paid 20,000 cents for 10,000, although today's module had been deployed again by then.

**Cause:** `Module.Required` bars a rollback to that module, but only the lost history knew the requirement. A module gets each lost payment once.

**Fix:** Lost-payment handlers run only after `effects release`, and only once the active version has the required names of each lost deployment that the archive shows. See `journal/manual-hold.md`.

**An earlier fix** recorded each version with `Module.Required` in the archive, and withheld payments from a version that one of them barred. It could not see a deployment after `--new-archive`, and is deleted.

**Tests:** `TestLostPaymentHandlerWaitsForTheRelease` in `core`; `TestLostPaymentWaitsForTheRepeatOfALostDeployment` and `TestRestoreOntoANewArchivePaysNothingTwice` in `e2e`.
