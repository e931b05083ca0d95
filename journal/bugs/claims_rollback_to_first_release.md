# operations/claims_rollback_to_first_release

**Found by** an independent model tester. After `update_member` had lowered a deductible below the year's total, a rollback to the first release's claims module
paid 368,000 cents for a claim of 10,000.

**Cause.** That module assumes that spending never exceeds the plan's limits. A rollback was checked only against schemas, and a version had no way to say that an
earlier one cannot work on its rows.

**Options.** Clamping the stored totals, with the excess in new fields, keeps the assumption, but the earlier module then subtracts a reversal from the clamped total
and charges the deductible again. A version number that may never fall would also forbid the harmless rollback to the second release's module.

**Fix.** `Module.Required` lists permanent names. Once such a version has been deployed, the control group refuses a rollback to a version that lacks one, whichever
version is active. The claims module requires a field that came with `update_member`. The runtime knows nothing about claims.

**Cost and limits.** That rollback is no longer possible. The refusal begins once today's claims module has been deployed, and needs a control leader of this release.

**Tests.** `TestRollbackMustKeepEveryRequiredName` and `TestRequiredNameMustBeDeclared` in `internal/library/schema` failed before the fix. The script passes: the rollback is
refused, and the claim pays 8,000 cents.
