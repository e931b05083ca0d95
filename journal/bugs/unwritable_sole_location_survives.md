# A sole location that took no write counted as surviving a zone's loss

**Found by:** A model tester, from reading the code.

**Symptom.** `status` said that the cluster would survive, while no effect could be sent.

**Cause.** It asked only for the archive lease, which reads renew.

**Fix.** If a sole location has a `zone`, each node writes a probe to it.

**Cost.** One write and one read for each node every 10 s, only with that field.

**Test.** `TestSoleLocationThatTakesNoWriteSurvivesNoZone` (e2e).
