# Successive returns reported payments as paid twice

**Found by** a model tester, from reading the code, and then shown on real processes. It was never released.

**How it showed.** After an ordinary power loss, `payment_count` fell twice at the second page. The hold became manual, with the ten payments of the first page as open lost payments.

**Cause.** The overlap was deleted from the repeated page in place, before that page's keys were saved. Its next reading therefore looked new. On a later page, the listing began again instead.

**Fix.** The page is left unchanged. It costs nothing.

**Test.** `TestSuccessiveReturnsNeitherRepeatAPaymentNorRestartTheListing` in `internal/protocol/partition` fails without the fix.
