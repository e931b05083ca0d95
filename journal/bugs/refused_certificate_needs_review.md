# A refused certificate that interrupted the write still led to review

`effects/refused_certificate_needs_review`. **Found by** a model tester, on real processes.

**How it showed.** A bank with TLS 1.3 refused the client certificate for 15 s. After its replacement, 2 to 5 of 60 payouts needed review, although the bank had received none.

**Cause.** The [earlier fix](expired_certificate_needs_review.md) saw the alert only when it read the answer. The reset that follows the alert could fail the write first.

**Fix.** After a failed write on a connection without earlier data, the node reads what has already arrived, and takes a certificate alert as "not sent".

**Test.** `TestCallWithARefusedCertificateWasNotSent` now also sends a body that the reset interrupts, and fails without the fix. The script paid 60 of 60 in two runs.
