# The build refused copies of a package-level template

`modules/build_refuses_template_copy`. **Found by** an independent model tester, as a regression of [field_assignment_hides_package_state](field_assignment_hides_package_state.md).

**How it showed.** Seven handlers that write only their own memory were refused, among them an `append` to a nil slice of a copied struct, a `Clone` with a nil check, and a field that both branches of an `if` replace.
The second release builds all seven.

**Cause.** The result of `append` counted as its first operand, branches were not joined, and all elements of a slice or map share one access path.

**Fix.** `append` counts as a copy, unless it reslices its operand. A value ends if every branch of an `if` or `switch` replaces it, or if it is replaced whenever it is not empty (`hazard/branches.go`).
An assignment to an element's field overrides the preceding one to that element. A constant index into a local literal selects its own element, if none can have moved (`hazard/elements.go`). All seven now build.

**Cost.** This fix accepted writes to an empty map and to the result of an `append` with spare capacity. [length_guard_hides_map_write](length_guard_hides_map_write.md) refuses the first again, and part of the second.

**The rest** (`build_refuses_other_element`) ended with [the analysis](../package-state-check.md#checking-everything-and-deleting-the-analysis).
Constant indexes do not suffice there: after `slices.Reverse(rows)`, `rows[1]` is the shared element. The value of a computed index is undecidable in general.
So is a write that only a run-time value keeps from package state: a template's nil map that the copy creates, a `Clone` that returns its nil receiver, or a copy-on-write flag. Those were not attempted.
Ignoring elements again would accept real writes, which is worse than a refusal.
All of these now build if the [check at run time](../package-state-check.md) covers the variable.

**Tests.** `TestFindAcceptsCopiesOfATemplate` and `TestFindDistinguishesElements` in `internal/command/modulebuild/hazard` fail without the fix.
In `modulebuild`, `TestBuildAcceptsWritesThatValuesKeepLocal` has the three sources, and `TestBuildAcceptsAWriteToAnotherElementBesideUncheckedState` is the expected failure.
