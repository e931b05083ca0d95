# An upgrade before the first segment stops payments (open)

`upgrade_before_first_segment`. **Found by** a CI run beside other load, in which `TestUpgradeAfterALostReplyPaysOnce` kept two intents pending for three minutes.
Every node logged that `ledger/identity` does not exist. That test is unchanged, and can fail again.

**Cause.** 10794c2 creates its archive with the first segment. Later builds create it only at a cluster's first start, and afterwards take an empty location for a lost mount.
A cluster that is upgraded in between never gets an archive, and so no [archive lease](K1.md).

**Open.** There was no time to attempt a fix. A node of such a cluster could vote for the location, as a founder does, while none of its replicas has archived anything.

**Test.** `TestUpgradeBeforeTheFirstSegmentCreatesTheArchive` in `e2e` forces the order, and is expected to fail.
