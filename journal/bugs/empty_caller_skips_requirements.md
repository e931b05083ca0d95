# Work without a caller meets every requirement

`empty_caller_skips_requirements`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The calls and sends of a lost-payment handler, and of work that was logged below protocol 4, passed `RequireRole`.

**Cause.** They had no caller. The one that caused a lost payment is in the lost history, and the bank's listing does not name it. `RequireTenant` is not skipped: it restricts only callers with a tenant.

**Fix.** From protocol 5 (`LostPaymentsHaveACaller`), the handler runs as `quorate:lost-payment`, which has no role. Its leaf, sends, timers, jobs, intents and `OnUpdate` inherit that caller. `sdktest` does the same.

**Wrong guess.** A refusal was thought to let the claim be paid again. It does not: a failed handler books nothing, payments stay held, and it runs again after a deployment.

**Cost.** A module whose lost-payment handler sends to a guarded handler now holds payments until it is changed.

**Work from below protocol 4.** Its caller was never stored. From protocol 5 (`EmptyCallersHaveNoRole`) it has no role, in calls, sends and jobs. A command that gives such work a caller was thought necessary.
It is not: the work of a token that lacks a newly required role fails in the same way, and is retried until a deployment admits it or an operator discards it. A job's completion still falls back on the version that accepted its start.

**Its cost.** Such a recurring timer that reaches a guarded handler fails from `finalize-upgrade` on. The changelog has the step.

**Tests.** `TestRequiredRoleAppliesToTheSendsOfALostPaymentHandler` and `TestRequiredRoleAppliesToWorkWithoutACaller` in `internal/core` show both protocols, and `TestLostPaymentHandlerCannotSendToAHandlerThatRequiresARole` in `sdk/sdktest` the harness.
