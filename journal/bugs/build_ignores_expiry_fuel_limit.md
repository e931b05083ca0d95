# The build gave an expiry handler more fuel than a cluster does

`build_ignores_expiry_fuel_limit`. **Found by** a model tester, on real processes.

**How it showed.** A handler passed its tests and the build, and failed on the cluster for the same rows.

**Cause.** The replay set no fuel limit.

**Fix.** It sets that of the cluster for an expiry handler.

**Test.** `TestBuildGivesAnExpiryHandlerItsFuelLimit` in `internal/command/modulebuild`.
