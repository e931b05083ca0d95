# After a payment hold, an intent that had been sent counted as unsent

`hold_forgets_earlier_sends`. **Found by** the simulator, in a seed with a minority's cold start. No release has it.

**How it showed.** A partition's leader paid an intent, and lost its leadership before the result was logged. A peer's cold start then held all payments for longer than the
gateway's key retention. After the release, the intent was sent again and paid twice. Its own partition had lost no history, so no reconciliation covered it.

**Cause.** A new executor learns from the outboxes which intents an earlier one may have sent, and in which key scope. A hold hid the outboxes from the executor, and since
output commit it hides them until its release is stable. The executor that starts at the release therefore saw none, and took every pending intent for one that was never sent.

**Fix.** `Outbox.ListOutboxes` never omits an outbox. A hold is a separate question, `Outbox.IsHeld`, which stops only the loading of intents and the calls.

**Cost.** As after a change of leader, the intents within the send limit count as possibly sent. After a long hold they need a look-up or, without one, a review.

**Test.** `TestSendFromBeforeAHoldIsNotRepeatedAfterItsKeyHasExpired` in `internal/protocol/partition` fails without the fix.
So does `TestSendFromBeforeAHoldIsNotRepeatedInAKeyScopeThatChangedDuringIt`, which pays 40 intents twice under a new credential.
