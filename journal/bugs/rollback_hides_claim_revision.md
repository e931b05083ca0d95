# A rollback hides a revision of a tenant's claim

`rollback_hides_claim_revision`. **Found by** a model, by reading. **Open.**

**Cause.** The fifth release's module keeps `Claim.BilledHistoryCents` as an unknown field, and does not extend it. The current module notices that only if the last total of the history differs from the row's.
Two replacements that end at the previous total leave no trace in the member's row. Neither does one to an earlier date in the form with three modules, which kept only the current date in that release.

**A fix** would compare the history with the revision number in the provider's row. That is a read of another entity, and a new call between modules in the second form.

**Test.** `TestServiceCannotRepeatARevisionThatTheFifthReleaseHasUndone` in `examples/claims`.
