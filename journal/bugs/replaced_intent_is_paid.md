# An intent was paid beside its lost reissue

`replaced_intent_is_paid`. **Found by** the simulator, with seed 5000818.

**How it showed.** The gateway declined a transfer of one claim, and paid the claim under another key. All disks then returned to an earlier copy, which made the
first intent pending again. The module booked the lost payment, and the intent went to review. The simulated operator found no payment under its key, resent it, and it was paid.

**Cause.** [That review](lost_reissue.md) stopped only the executor. The runbook has an operator resend a key that the gateway's records lack, and those records cannot show a replacement.

**Fix.** `resend` is refused for an intent that a lost payment may have replaced, or that repeats its subject or its key at another gateway. The operator declines it, and the module,
which has booked the lost payment, pays what is still owed. A confirming flag was rejected: `declined` is right whether or not the intent was replaced.
A search for the same mistake found three more ways to send such an intent:

| Way | Fix |
|---|---|
| The lost payment has no handler, and the operator acknowledges it with `--held decline`. The older intents were sent without any review. | They all count as possibly replaced, since no module has named the entity. |
| The effect moved to another gateway before the reissue. | The entity's intents of that effect are marked at every gateway. |
| A `resend` during the hold preceded the marks, and its new creation time escaped the mark for unknown resolutions. | `resend` is refused during a hold. |

**Cost.** An intent that was not replaced, but shares a lost payment's entity, is paid by the module's reissue and not by `resend`. After `--held decline`, an operator must resolve every unpaid intent from before the loss.

**Test.** These fail without the fix: `TestIntentThatALostPaymentMayHaveCoveredCannotBeResent` and `TestLostPaymentAtAnotherGatewayMayHaveReplacedAnIntentOfItsEffect` in `internal/core`;
`TestDeclineOfHeldIntentsStopsTheOlderOnesThatALostPaymentMayHaveReplaced` and `TestResendWaitsForTheEndOfAHold` in `internal/protocol/partition`;
and, on real processes, `TestPayoutThatALostReissueHasReplacedCannotBeResent`. The seed now passes.
