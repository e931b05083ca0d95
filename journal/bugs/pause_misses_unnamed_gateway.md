# A pause of all gateways missed one that was added later

**Found** by [a model's review](../payment-gate-review.md). A deployment during a pause could pay through a gateway that neither the answering node nor a module had named.

**Cause.** A pause was a list of names.

**Fix.** From protocol 5, a pause without a name also makes each new outbox start paused, until any gateway is resumed. Waiting until all are resumed was rejected: the outbox of a removed gateway stays paused for good.

**Test.** `TestPauseOfAllGatewaysCoversALaterOneUntilAResume`.
