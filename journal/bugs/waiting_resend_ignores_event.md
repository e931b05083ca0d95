# A resend that still waited ignored an event

**Found** by a model tester. During a pause, an operator changed the credential and resent a payment that the bank's records did not show yet. The bank's `accepted` event got 204, and the resume paid again.

**Cause.** Only the resolution was compared with the payment's events, although a pause, an outage or a backlog can delay its send for hours.

**Fix.** Before each call for a resent, tracked intent, the leader reads its payment. After an event it only looks the key up, and the intent needs review as `not_confirmed` unless the gateway finds it. It needs no protocol version.

**Cost.** One read for each such call. A resend whose answer is lost needs review if its event precedes its look-up, or if it is declined.

**Test.** `TestWaitingResendIsNotSentAfterAnEvent`.
