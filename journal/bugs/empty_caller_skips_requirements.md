# Work without a caller meets every requirement (fixed for lost payments)

`empty_caller_skips_requirements`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The calls and sends of a lost-payment handler, and of work that was logged below protocol 4, passed `RequireRole`.

**Cause.** They had no caller. The one that caused a lost payment is in the lost history, and the bank's listing does not name it. `RequireTenant` is not skipped: it restricts only callers with a tenant.

**Fix.** From protocol 5 (`LostPaymentsHaveACaller`), the handler runs as `quorate:lost-payment`, which has no role. Its leaf, sends, timers, jobs, intents and `OnUpdate` inherit that caller. `sdktest` does the same.

**Wrong guess.** A refusal was thought to let the claim be paid again. It does not: a failed handler books nothing, payments stay held, and it runs again after a deployment.

**Cost.** A module whose lost-payment handler sends to a guarded handler now holds payments until it is changed.

**Open** for work that was logged below protocol 4. Its caller was never stored, and no handler could require a role then. Treating it as a caller without roles is one more rule, which was not built:
an administrator's recurring timer, or the callback of a payment that the bank has made, would fail from `finalize-upgrade` on. It needs an operator's command that gives such work a caller.

**Tests.** `TestRequiredRoleAppliesToTheSendsOfALostPaymentHandler` in `internal/core` shows both protocols, and `TestLostPaymentHandlerCannotSendToAHandlerThatRequiresARole` in `sdk/sdktest` the harness.
`TestRequiredRoleAppliesToWorkWithoutACaller` in `internal/library/schema` is the expected failure.
