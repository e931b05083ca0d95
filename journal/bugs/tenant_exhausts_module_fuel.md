# One tenant's long runs got all short runs refused

`tenant_exhausts_module_fuel`. **Found by** a model tester.

**How it showed.** At 85 long commands a second, 75 to 80% of another tenant's commands were refused.

**Cause.** Aborted runs were a debt of their handler.

**Fix.** From protocol 5, and at once for queries, they are a debt of the tenant, or else of the subject. Each debtor's aborted runs take a twentieth of the partition's time, so a version that loops for every tenant would take all of it. A handler therefore has at most four debtors, and further aborted runs are the debt of all.
The version's debt, which limits long runs, is still shared.

**Test.** `TestAbortedRunsRefuseOnlyTheirTenantUnlessManyHaveThem` in `internal/core`.

**Open part,** `tenant_throttles_long_runs_of_others`. `TestLoopOfOneTenantRefusesNoLongRunOfAnother` is the expected failure of that shared debt.
