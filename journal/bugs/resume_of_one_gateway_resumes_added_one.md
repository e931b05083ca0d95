# The resume of one gateway resumed an added one on some partitions

**Found** by a model tester. A gateway that was added during a pause of all was paused. After `effects resume --gateway bank`, it stayed paused where it had had an intent, and paid elsewhere.

**Cause.** A resume ends the pause of later gateways, and only an outbox keeps a gateway's own pause.

**Fix.** A resume is logged with the gateways of the leader's config, of the receiving node's config and of the modules in its catalog, and each gets its paused outbox first.
The first fix had only the leader's, which a model tester found by reading: during a rolling change of configs, that gateway paid on some partitions.
A gateway that only a third node knows, and that no module names, still counts as added after the resume.

**Cost.** The names in that item. **Tests.** `TestResumeOfOneGatewayKeepsAnAddedOnePaused`, `TestResumeKeepsAGatewayPausedThatTheLeadersConfigLacks`, `TestResumeNamesTheGatewaysThatItsNodeKnows`.
