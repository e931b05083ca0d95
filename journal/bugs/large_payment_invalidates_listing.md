# One large payout made every listing invalid

**Found by** a model tester.

**How it showed.** A payout of 2.4 MB as JSON was paid, and after a reboot the hold never ended.

**Cause.** A listing could have bodies of 2 MiB and pages of 4 MiB, but a send may have 64 MiB.

**Fix.** A page may have 68 MiB, and matching replaces a body above 2 MiB by its digest on both sides. Refusing the command instead would break modules, and leave the payouts already made.

**Cost.** Such a payment, if lost, is booked by an operator.

**Test.** `TestLargeBodyIsComparedByItsDigest` in `internal/protocol/matching`.
