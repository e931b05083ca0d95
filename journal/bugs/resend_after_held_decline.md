# A held intent that `--held decline` left to review could be resent

`backup/resend_after_held_decline`. **Found by** a model tester, on real processes.

**How it showed.** A held intent repeated a lost payment under another key. After `--held decline` it needed review, because its effect had moved or its resolution was unknown. Its `resend` paid 20,000 cents for 10,000.

**Cause.** Both cases recorded only an unknown resolution, which does not refuse a `resend`.

**Fix.** At other gateways, the intents until the acknowledgement count as possibly replaced. A decline step marks each key that it skips. Both need protocol 3.

**Cost.** Those intents can only be resolved as `declined` or `applied`.

**Test.** `TestResendIsRefusedForAHeldIntentThatWasNotDeclined` and `TestResendIsRefusedForAHeldIntentWhoseResolutionIsUnknown` in `internal/protocol/partition` fail without the fix.
The new mark first hid the reason that lost history may have settled the intent; `TestHeldIntentThatIsLeftToReviewStillShowsItsUnknownResolution` in `internal/core` requires both.
