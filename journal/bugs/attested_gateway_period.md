# A gateway that is held again needs too short a statement

`attested_gateway_period`. **Found by** a model, from reading the code, and reproduced in a test of one partition.

**How it showed.** An operator attested the archive for one gateway, and a second gateway's payments then revealed an old copy. The first was held again, but its statement had to cover only the first seconds of a loss of 5 minutes.

**Cause.** The period's end came from an unreleased cold start, and that gateway no longer had one.

**Fix.** The period of a manual hold always reaches the partition's last cold start.

**Test.** `TestAttestedGatewayIsComparedForTheWholeLossThatAnotherReveals` in `internal/protocol/partition` fails without the fix.
