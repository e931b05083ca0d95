# A conditional assignment to a field hid package state from the build

`modules/field_assignment_hides_package_state`. **Found by** an independent model tester, as a regression of [library_write_passes_build](library_write_passes_build.md).

**How it showed.** A method created its receiver's map if that was nil, and added to it. The build accepted it on a package-level struct, and three deposits of 100 each answered 100.
A package-level map in a field of a local struct passed too, if a method wrote to it.

**Cause.** Any assignment to a field replaced what the analysis knew of it, even in a branch. A function's summary named a parameter, but not its field.

**Fix.** Each write has an access path, which is followed back through assignments, literals, arguments and results (`hazard/access_path.go`).
An assignment replaces earlier ones only for the rest of its block (`hazard/bindings.go`). A path keeps six steps, and a variable 32 paths.

**Test.** `TestFindDistinguishesFieldsAndConditionalAssignments` in `internal/command/modulebuild/hazard` fails without the fix. The script passes, also with `--method`.
