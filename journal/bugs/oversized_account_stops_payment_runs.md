# One clinic's bank account stopped all payment runs

`oversized_account_stops_payment_runs`. **Found by** a model tester, on real processes.

**How it showed.** A `bank_account` of 262,120 bytes fitted the provider's row, but not its transfer. The visit was retried without end, and no later run began.

**Cause.** The payer example did not bound the field.

**Fix.** It has at most 256 bytes. A longer one that is already stored is a failed row of the run.

**Test.** `TestOversizedBankAccountFailsOnlyItsProvider` in `examples/payer`.
