# A version that a lost deployment bars paid a lost claim again

`lost_deployment_reactivates_barred_version`. **Found by** a model tester, on real processes.

**How it showed.** As `barred_version_pays_lost_claim_again`: after a restore, the earlier version took a resubmitted claim and emitted another effect. Its only review reason was `manual_hold`, so the manual advised a resend.

**Cause.** A lost-payment handler covers only its own entity and effect.

**Fix.** If a hold has lost a deployment of the module, each lost payment also marks the held intents of every effect of the versions that it bars, or that lack the payment's effect. Those cannot be resent. The earlier version still takes commands: the restored rows are its own, and a restore is often meant to undo a deployment.

**Test.** `TestLostDeploymentMarksTheEffectsOfEarlierVersions` in `internal/protocol/matching`.
