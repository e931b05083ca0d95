# A proxy's error ended a committed operator call

`clients/proxy_error_ends_operator_call`. Found by an independent model tester, on real processes.

## How it showed

A 504 with `{"code": "GatewayTimeout"}` was reported as a final failure of a call that had run.

## Cause

Any JSON with a `code` counted as a node's problem document.

## Fix

The code must be one of the API. For a write, `status` must also equal the response's. Otherwise the outcome is unknown, and the call is retried under its ID.

## Cost

None.

## Tests

`TestErrorDocumentOfAProxyIsAnUnknownOutcome`.
