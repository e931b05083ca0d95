# An intent is paid beside its lost reissue (open)

`replaced_intent_is_paid`. **Found by** the simulator, with seed 5000818. It has not been tried on real processes.

**How it showed.** The gateway declined a transfer of one claim at 18.9 s, and paid the claim under another key at 19.6 s. All disks then returned to 18.8 s, which made the
first intent pending again. The module booked the lost payment, and the hold ended at 35.3 s. The first intent was sent again at 53.5 s, and paid.

**Cause.** Not confirmed. `MayBeReplaced` should send such an intent to review. The delay suggests that it did, and that the simulated operator's `resend` was then accepted.

**Open.** There was no time to attempt a fix. If the guess holds, `resend` should refuse such an intent.

**Test.** `TestIntentThatLostHistoryReissuedIsNotPaid` in `internal/sim` is expected to fail. It depends on the seed, so an unrelated change of message order can make it pass.
