# A token for one module could add a payment

`scoped_deploy_token_can_pay`. **Found by** a model tester.

**How it showed.** Its new version emitted an effect to the bank, although it was refused a send to the paying module.

**Cause.** The scope compared only sends and calls with the active version.

**Fix.** Each pair of effect and gateway counts as such a dependency. A paying module's first deployment therefore needs a wider token. The code of a module that already pays still decides what it pays.

**Test.** `TestScopedTokenAddsNoEffect` in `internal/process/server`.
