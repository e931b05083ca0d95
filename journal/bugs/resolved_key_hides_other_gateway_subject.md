# A resolved key hid the payment of its subject at another gateway

`backup/resolved_key_hides_other_gateway_subject`. **Found by** an independent model tester, on real processes.

**How it showed.** Lost history had declined a key, and paid its claim under another. After the restore the effect moved to a second gateway, and the key was resubmitted.
Its review omitted the payment, and `resend` was accepted: 20,000 cents for a claim of 10,000.

**Cause.** Every gateway marks a resolved key, but only the one that paid marks the subject. The search ended at the first mark.
The fix of [subject_mark_hides_lost_resolution](subject_mark_hides_lost_resolution.md) had covered one gateway only.

**Fix.** The search continues past the mark of a resolved key, at the intent's own gateway and at a third one, unless its own gateway has paid that key. The review gives both reasons.

**Test.** `TestResolvedKeyDoesNotHideAPaymentOfItsSubjectAtAnotherGateway` fails without the fix, in both cases.
