# The build refused a write to a copy of package state

`modules/build_refuses_local_copy`. **Found by** an independent model tester, as a regression of [library_write_passes_build](library_write_passes_build.md).

**How it showed.** `values = slices.Clone(values)` before a sort, and a write to the result of a `Clone` method, counted as writes to the package-level original.

**Cause.** A parameter kept its origin after it was assigned, and a result shared all fields with its origin.

**Fix.** That of [field_assignment_hides_package_state](field_assignment_hides_package_state.md). A result of type `error` is not followed, since it may be a sentinel or a new value.

**Test.** `TestFindDistinguishesFieldsAndConditionalAssignments` in `internal/command/modulebuild/hazard` fails without the fix. The script passes.
