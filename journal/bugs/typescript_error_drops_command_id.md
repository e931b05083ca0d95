# The TypeScript client's own refusals had no `commandId`

`clients/typescript_error_drops_command_id`. **Found by** an independent model tester, on real processes.

**How it showed.** A caller retried each error with its `commandId`. The retry of an `outcome_unknown` met `maxInFlight`, whose error had no ID, so the next retry got a new one, and the command ran twice.

**Cause.** The checks for a full and a closed client preceded the copy of `options.id`.

**Fix.** Both errors name the caller's ID, as the Go client's do. It has no cost.

**Test.** "the refusals of a full or closed client keep the caller's ID" in `retry.test.ts` fails without the fix. The script passes.
