# A compressed answer settled nothing

`effects/compressed_answer_never_settles`. Found by: an independent model tester.

**How it showed.** A bank that compresses unless told otherwise paid 50 payouts, and none settled.

**Cause.** Calls had no `Accept-Encoding`, which permits any coding.

**Fix.** Every call has `Accept-Encoding: identity`. The header is no part of the key scope.

**Cost.** 27 bytes a call.

**Test.** `TestCallsAcceptNoContentCoding` fails without the fix. The script now has 50 of 50 settled.
