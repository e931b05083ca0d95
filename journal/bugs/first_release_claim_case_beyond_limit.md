# An ID in another case beyond 10,000 claims: does not occur

`first_release_claim_case_beyond_limit`. **Suspected by** a model, from the manual, which said only that 10,000 stored claims are read.

Past that limit, `rebuildCases` assumes both cases at every index, so each claim searches for its own variants. The manual now says so.

**Test.** `TestIDInAnotherCaseBeyondTheFirstTenThousandClaimsIsADuplicate` in `examples/claims` passes on the unchanged code.
