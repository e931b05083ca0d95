# A throttled transaction lifted its own fuel limit

**Found by** a model that read the fix of [heavy_transaction_never_commits](heavy_transaction_never_commits.md), and reproduced in a Go test.

**How it showed.** With the debt of its version at the bound, a restart ran with the module's whole fuel limit, which could be repeated without end. The one request that was meant to continue was refused instead.

**Cause.** Every charge named its request as exempt. A decider runs a handler twice if a row is missing, so two runs below the limit were charged together.
And a charge without a priority exempted whichever restart came next, even if its request had ended.

**Fix** (protocol 3). Only an unthrottled run names its request, and a first run on the home exempts a restart only if it needs one.

**Test.** `TestOnlyTheRequestThatTookADebtPastItsBoundIsExempt` in `internal/core` fails without the fix.
