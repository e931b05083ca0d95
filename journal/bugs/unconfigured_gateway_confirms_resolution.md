# A leader without the gateway confirmed an unstable resolution

`unconfigured_gateway_confirms_resolution`. **Found by** an independent model tester, from reading the code.

**How it showed.** A leader whose config lacked the gateway answered every resolution with `not_found` at once, even in an outage of the archive. That answer tells an operator that any earlier decision is final.

**Cause.** The refusal of an unknown gateway used the code that only a stable entry may give.

**Fix.** Such a leader refuses the resolution of an existing intent with `invalid_request`, and logs any other, whose answer then waits for the archive.

**Test.** `TestLeaderWithoutTheGatewayConfirmsNoUnstableResolution` fails without the fix.
