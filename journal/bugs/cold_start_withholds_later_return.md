# A statement's mark kept a later return from its module

**Found** by a model tester. After an ordinary hold that a statement had ended, the return of a listed payment needed review, with the advice to resolve it as applied.

**Cause.** The mark that keeps a listed key from a second send also counted as a sign that lost history had paid by other means.

**Fix.** From protocol 5, that mark gives no reason to a payment that has had a status. Below it the review remains, and its advice now excepts a decline or return.

**Test.** `TestStatementDoesNotWithholdTheReturnOfAConfirmedPayment`.
