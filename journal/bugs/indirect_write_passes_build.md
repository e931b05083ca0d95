# The build accepts an indirect write to package state (open)

**Found by** a model developer, as what [library_write_passes_build](library_write_passes_build.md) left open, and by an independent model tester (`modules/build_misses_indirect_state`).

**How it shows.** The analysis reports nothing if a pointer to package state reaches its writer through a function value, reflection, or a callee's store into its argument.
The tester added an embedded pointer behind an interface, a variable from a loop's previous iteration, and a recursive function's result: three real nodes answered 1, 2, 3 instead of 1, 3, 6.
The fix of [build_refuses_template_copy](build_refuses_template_copy.md) added a write to the result of an `append` that had spare capacity.
Unless the replay of a test shows a difference, the module builds, and each run discards the write. Replicas do not diverge, since each resets the variable.

**Promise.** The build refuses a package whose state a handler can change. The second release excepted pointers "through the heap or through reflection", but not function values.
Its analysis misses those too, so this is no regression.

**Cause.** A call is resolved only if it names a function or a method. A function's summary has the memory that it changes and returns, but not the pointers that it stores.
A call through an interface omits the step to an embedded field, assignments are read in source order, and a recursive query has no roots.

**Fixed.** Two of the tester's five cases were regressions: an assignment before a `break`, and a deferred one to a named result. `TestFindFollowsAssignmentsPastABreakOrAReturn` fails without their fix.

**Why the others are open.** No fix was attempted, and none is shown to be impossible. Function values and stores need a points-to analysis across functions.
Treating each argument of an unresolved call as written would refuse a module that passes a constant table to a callback that only reads it.

**Test.** `TestFindReportsIndirectWrites` in `internal/modulebuild/hazard` is an expected failure for eight sources.
