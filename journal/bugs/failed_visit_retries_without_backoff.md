# A failed visit was retried every 2 ms

`failed_visit_retries_without_backoff`. **Found by** a model tester.

**How it showed.** A visit failed in an attempt. After a deployment under which its row named no valid entity, it was retried without a backoff, and its idle partition logged entries continuously.

**Cause.** A failed send kept the versions of its attempt, to notice a deployment during it. Only a run cleared them, so each failure before a run counted as such a deployment.

**Fix.** From protocol 5, the place that compares them also clears them.

**Test.** `TestVisitThatFailsBeforeItsRunKeepsItsBackoffAfterADeployment` in `internal/core`.
