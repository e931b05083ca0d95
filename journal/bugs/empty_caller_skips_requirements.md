# Work without a caller meets every requirement

`empty_caller_skips_requirements`. **Found by** a model reviewer, from reading the manual.

**How it showed.** The calls and sends of a lost-payment handler pass `RequireRole` and `RequireTenant`.

**Cause.** The handler has no caller. The one that caused the payment is in the lost history, and the bank's listing does not name it.

**Open.** Storing the caller with the effect key does not help, since that row is lost too. Refusing such calls would keep a payment from being booked, and its claim could then be paid again. No client can cause this work or choose its code.

**Test.** `TestRequiredRoleAppliesToWorkWithoutACaller` in `internal/library/schema` is an expected failure.
