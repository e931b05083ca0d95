# An upgrade before the first segment stopped payments

`upgrade_before_first_segment`. **Found by** a CI run beside other load, in which `TestUpgradeAfterALostReplyPaysOnce` kept two intents pending for three minutes.
Every node logged that `ledger/identity` does not exist.

**Cause.** 10794c2 creates its archive with the first segment. Later builds created it only at a cluster's first start, and afterwards take an empty location for a lost mount.
A cluster that was upgraded in between never got an archive, and so no [archive lease](K1.md).

**Fix.** A node of a cluster that the first release created votes for its location, as a founder does, while the serving leader of every partition reports that it has archived
nothing. Local replicas are no evidence: most nodes of a large cluster host none of a given partition. Nor is a leader of the first release, whose status has no archived index, as a first version of this fix overlooked. The location needs the votes of most members.

**Cost.** Such a cluster pays nothing until most of its nodes and all its leaders are upgraded, or an old leader has written a segment. As at a first start, nodes that share one empty mount point
choose it, but only if nothing was ever archived.

**Tests.** `TestUpgradeBeforeTheFirstSegmentCreatesTheArchive` (e2e) was the expected failure. `TestUpgradeWithoutTheMountCreatesNoSecondArchive` fails if the nodes vote without asking the leaders.
`TestOnlyServingLeadersOfThisReleaseShowThatNothingIsArchived` covers the answers that prove nothing.
