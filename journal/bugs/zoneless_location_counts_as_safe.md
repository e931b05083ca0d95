# A location without a zone counted as outside every zone

**Found by** a model reviewer, from the manual. `status` said "would survive" of a zone that could hold the whole archive.

**Fix.** If the verdict depends on such a location, it is "unknown", `survives_loss` is false, and the metric is 0.

**Cost.** A cluster with zones must name its locations' zones to silence the alert.

**Test.** `TestArchiveSurvivesAZoneOnlyWithAMajorityOutsideIt` in `internal/process/daemon`, and `TestZoneIsSurvivableOnlyWithEvidence` in `internal/process/server`.
