# `audit verify` refused responses of the TypeScript client

`clients/verify_refuses_typescript_response`. Found by an independent model tester, on real processes.

## How it showed

A genuine response failed with "field result: is unknown".

## Cause

The fix of [verify_result_envelope](verify_result_envelope.md) listed the keys of a response, and omitted `replayed`. No release had it.

## Fix

That key is accepted.

## Cost

None.

## Tests

The TypeScript test "a proof holds across a membership change, and says what the CLI says" failed before the fix. `testAuditCommands` has the case too.
