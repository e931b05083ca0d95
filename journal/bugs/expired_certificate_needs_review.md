# Payouts needed review after a client certificate was renewed

`effects/expired_certificate_needs_review`. Found by: an independent model tester.

**How it showed.** With TLS 1.3, 400 of 400 payouts needed review, although the bank had received none.

**Cause.** The server's refusal arrives at the first read, which counted as an unknown outcome.

**Fix.** A certificate alert before any data on a connection means that the call was not sent. A bare reset stays unknown.

**Cost.** None.

**Test.** `TestCallWithARefusedCertificateWasNotSent` fails without the fix. The script now pays all 400.
