# An operator's decline cleared a valid bank account

**Found** by a model tester, by reading the payer example. After `resolve declined` for `possibly_replaced`, no run paid the clinic until it set its account again.

**Cause.** `RecordTransferStatus` took every decline for the bank's verdict on the account.

**Fix.** A decline clears the account only if it has the bank's answer.

**Test.** `TestOnlyTheBanksDeclineClearsTheAccount`.
