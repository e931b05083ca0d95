# A lost payment's send was dropped if its receiver called a guarded handler

`lost_payment_send_is_dropped`. **Found by** a model tester, on real processes, in the fix of [`empty_caller_skips_requirements`](empty_caller_skips_requirements.md). No release had it.

**How it showed.** A lost-payment handler may not call, so it sent its booking to a handler that called another module's handler with `RequireRole`. The hold ended, `sends list` was empty, and the
booking was never made, even after a deployment without the requirement. The fourth release made it.

**Cause.** The refused call returned `forbidden`, and the receiver returned that as a final rejection. The fix of [`finalization_ends_old_timer`](finalization_ends_old_timer.md) covered only the empty caller.

**Fix.** A refused call ends the run with `handler_error` for `quorate:lost-payment` too, so the send is listed and retried. `sdktest` does the same.

**Cost.** Such a handler cannot continue after the refusal.

**Tests.** `TestSendOfALostPaymentIsRetriedIfItsCalleeRequiresARole` in `internal/core` and `TestSendOfALostPaymentStaysPendingIfItsCalleeRequiresARole` in `sdk/sdktest` fail without the fix.
