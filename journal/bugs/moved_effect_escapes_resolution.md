# A key that was resolved in lost history was sent through another gateway

**Found by** a model, by reading. It was shown in a Go test, and not on real processes, so it has no script.

**How it showed.** The archive had a resolution of a key at one gateway. After a cold start, a command emitted that key for another gateway, as it does if the loss includes the deployment that moved its effect. The intent was paid without review.

**Cause.** The fix of [K2](K2.md) marked a resolved key only at the gateway of its record, but a key [does not depend on the gateway](moved_effect_pays_twice.md).

**Fix.** Each gateway's matching marks all resolved keys of the partition.

**Cost.** One small row for each resolution of the period and each gateway.

**Test.** `TestKeyThatLostHistoryResolvedAtAnotherGatewayIsNotSent` in `internal/protocol/partition` fails without the fix.
