# A valid claim with many units was rejected

`valid_claim_exceeds_cap`. **Found by** an independent model tester, from reading the code.

**How it showed.** A claim above 10^12 allowed cents got `invalid_claim`. Eleven lines of 9,999 units of `TEST` reach that, and the contract allows 999 such lines. No release had this.

**Cause.** A bound that had followed from the limits of a line was kept when lines gained units.

**Fix.** The bound is removed. The ledger already rejects an overflow.

**Test.** `TestLargestClaimsArePaidUntilTheLedgerWouldOverflow` fails without the fix.
