# A long chain of timers left the reconciliation

**Found** by a model that read the manual's limits. Five steps and 24 hours after a resubmitted command, its intents were sent without a look-up, unless the listing had their keys.

**Cause.** A chain carries only its last five periods.

**Fix.** On an outbox that has had a manual hold, the leader looks up each intent whose chain may have dropped a period. It needs no protocol version.
Keeping the first period was rejected: the intent's age would count from the loss, so at a gateway without look-ups every payment of a recurring timer would need review, for good. There, only the marks of listed keys protect a long chain.

**Cost.** One look-up for each such intent. If the credential changes while it is pending, it needs review.

**Test.** `TestLongChainIsStillLookedUpAfterAManualHold`.
