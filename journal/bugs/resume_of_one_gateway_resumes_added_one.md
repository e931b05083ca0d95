# The resume of one gateway resumed an added one on some partitions

**Found** by a model tester. A gateway that was added during a pause of all was paused. After `effects resume --gateway bank`, it stayed paused where it had had an intent, and paid elsewhere.

**Cause.** A resume ends the pause of later gateways, and only an outbox keeps a gateway's own pause.

**Fix.** The leader logs its gateways with a resume, and each gets its paused outbox first. A gateway that the leader's config lacks at that time counts as added after the resume.

**Cost.** The names in that item. **Test.** `TestResumeOfOneGatewayKeepsAnAddedOnePaused`.
