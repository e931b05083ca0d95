# The TypeScript verifier refused genuine requests

`clients/typescript_refuses_valid_proof`. Found by an independent model tester, on real processes.

## How it showed

`verifyReceipt` threw for base64 with line breaks, and for a float32 whose double is halfway between two float32 values.

## Cause

It required canonical base64, and rounded twice where a node rounds once.

## Fix

It accepts the base64 that a node does, and decides such a tie from the decimal text.

## Cost

None.

## Tests

"every spelling of bytes and of a float32 that a node accepts is confirmed", on a real cluster. It fails without the fix.
