# A sole location that took no write counted as surviving a zone's loss

**Found by:** A model tester, from reading the code.

**Symptom.** `status` said that the cluster would survive, while no effect could be sent.

**Cause.** It asked only for the archive lease, which reads renew.

**Fix.** If a sole location has a `zone`, each node writes a probe to it.

**Cost.** One write and one read for each node every 10 s, only with that field.

**Test.** `TestSoleLocationThatTakesNoWriteSurvivesNoZone` (e2e).

**A fault of this fix.** A sole location without a zone is not probed, so it counted as unwritable, and `status` said "would NOT survive" instead of "unknown". `TestThirtyNodesHealAfterLosingNodesAndAZone` failed on that. Only a location with a zone needs the probe now.
