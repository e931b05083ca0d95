# A lost resolution that was closed as not paid hid the payment of its subject

`backup/unpaid_resolution_hides_subject`. **Found by** an independent model tester, on real processes.

**How it showed.** Lost history had resolved a key as `applied`, and paid its claim under another. After the restore the operator closed the key's record as not paid.
The review of the resubmitted key omitted the other payment, and `resend` was accepted: 20,000 cents for a claim of 10,000.

**Cause.** Matching marks the key of every record as paid. A paid key was exempt from the marks of its subject and of other gateways, since its gateway recognizes a repeat.
The gateway need not know a key that an operator has resolved.

**Fix.** A resolved key has neither exemption. Its own record goes to no module, so it marks no subject against itself.

**Test.** `TestKeyResolvedAsAppliedDoesNotHideAPaymentOfItsSubject` fails without the fix. No tester has tried to break the fix.
