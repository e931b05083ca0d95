# Matching declined a key that another gateway had paid

`backup/decline_hides_other_gateway_payment`. **Found by** a model tester, on real processes.

**How it showed.** Lost history moved an effect to a second gateway, and paid a key there. A resubmission emitted that key at the first gateway, whose matching declined it.
The second gateway's comparison then took the key for a finished payment, and the next run paid again: 20,000 cents for 10,000.

**Cause.** A decline relied on one gateway's listing.

**Fix.** While another gateway is held, a pass marks the held intents for review instead of declining them, except those that its own lost payments have booked.
Waiting for the other gateway was rejected, since two gateways with lost payments would wait for each other.

**Cost.** With several gateways, an operator may have to decline those intents.

**Test.** `TestHeldIntentIsNotDeclinedBeforeAnotherGatewayIsMatched` in `internal/protocol/partition` fails without the fix.
