# A pause missed a gateway that only some nodes had

`pause_omits_unconfigured_gateway`. **Found by** an independent model tester, from reading the code.

**How it showed.** With two gateways in the config of one node, `effects pause` through another node exited with 0, and neither was paused.

**Cause.** The command took the gateways from the config of the node that answered. A leader also refused to pause a gateway that its own config lacked, although its successor could call it.

**Fix.** A pause also covers the gateways of all deployed versions, from the node's own catalog. A leader accepts a pause or a resume for any gateway that an outbox or a staged version names.

**Test.** `TestPauseCoversGatewaysThatTheAnsweringNodeLacks` in `e2e` and `TestLeaderPausesAGatewayThatItsConfigLacks` fail without the fix.
