# The bar of a lost deployment ignores a dropped parent (open)

**Found by** a model tester, by reading. Another showed it on real processes.

**How it shows.** A restore loses a deployment that requires a field. A new version lists the field's table in `Module.Dropped`. Its deployment succeeds, and its commands stay `unavailable`. With the field itself in that list, they run.

**Cause.** The check of a rollback walks the requiring version's names from the entity type down, and skips what is dropped. A lost deployment has only its `Module.Required`, and `schema.FindMissingName` looks up just those names.

**Why it is open.** No fix was tried. It would derive each name's parents from its text. The same function decides which held intents may be resent after a lost payment, so the change loosens that guard too, and no time was left to test that.

**Test.** `TestVersionThatDropsTheParentLacksNoRequiredName` in `internal/library/schema` is the expected failure.
