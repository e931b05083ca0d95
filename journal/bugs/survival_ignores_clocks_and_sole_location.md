# "Would survive" ignored wrong clocks, and the outage of a sole location

**Found by:** A model tester.

**Symptom.** Six nodes ran in three zones, one of which had booted 2 s ahead. `status` said that the cluster would survive the loss of another, after which every command was refused with "the leader's clock is not trusted".
It said the same while the archive's only location was unmounted.

**Cause.** The verdict counted only voters and links, although each survivor's clock guard then has two disagreeing peers and one that agrees. A sole location has no probes, and always counted as intact.

**Fix.** The verdict is "unknown" if the answering node knows two untrusted clocks outside the zone, which is the least that a guard needs to object. It is not "would not survive", since a heartbeat does not say
whether the clock has stepped, and stepped ones do not object. A sole location is intact only while the node's own archive lease lasts.

**Cost.** One pass over the neighbors in each gossip interval. A sole location that can be read but takes no writes still counts; `status` names the waiting effects.

**Test.** `TestZoneIsSurvivableOnlyWithEvidence`, `TestEveryNodeKnowsWhichClocksAreUntrusted` and `TestArchiveSurvivesAZoneOnlyWithAMajorityOutsideIt`.
