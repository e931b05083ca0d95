# A moved effect escaped the decisions of its lost-payment handler

**Found by** a model, by reading. It was shown in Go tests, and not on real processes, so it has no script.

**How it showed.** A module accepted a lost payment at one gateway. Its effect's held intents at another gateway were neither declined nor reviewed. An intent with the payment's subject was free to be sent there, and so was one with its key at a gateway that was added after the matching.

**Cause.** Declines and subject marks covered only the payment's gateway, and key marks only the gateways that were configured at the time.

**Fix.** Matching marks the effect's held intents at the other gateways as possibly replaced; it cannot decline them without those gateways' listings. An intent without a mark at its own gateway gets those of the others.

**Cost.** Those intents need an operator. Each gateway that has marks costs up to two reads for each intent.

**Test.** `TestHeldIntentsOfAMovedEffectAreMarkedAtTheirGateway` and `TestMarksOfAnotherGatewayApplyToAMovedEffect` fail without the fix.
