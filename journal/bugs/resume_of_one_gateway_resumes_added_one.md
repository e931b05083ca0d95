# The resume of one gateway resumed an added one on some partitions

**Found** by a model tester. A gateway that was added during a pause of all was paused. After `effects resume --gateway bank`, it stayed paused where it had had an intent, and paid elsewhere.

**Cause.** A resume ends the pause of later gateways, and only an outbox keeps a gateway's own pause.

**Fix.** A resume is logged with the gateways of the leader's config, of the receiving node's config and of the modules in its catalog, and each gets its paused outbox first.
The first fix had only the leader's, which a model tester found by reading: during a rolling change of configs, that gateway paid on some partitions.
The second missed a gateway that only a third node knew. The budget's reports already name each node's gateways, so its grants now pass on those that a node lacks, and the leader logs them too.
A node that is down at the resume, and that the present coordinator has never heard, adds its gateway at its start, which follows the resume.

**Cost.** The names in that item. **Tests.** `TestResumeOfOneGatewayKeepsAnAddedOnePaused`, `TestResumeKeepsAGatewayPausedThatTheLeadersConfigLacks`, `TestResumeNamesTheGatewaysThatItsNodeKnows`,
`TestEveryNodeLearnsAGatewayThatOnlyOneHas`, `TestResumeKeepsAGatewayPausedThatOnlyAThirdNodeHas`.
