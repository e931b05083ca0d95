# The build accepts an indirect write to package state (open)

**Found by** a model developer, as what [library_write_passes_build](library_write_passes_build.md) left open.

**How it shows.** The analysis reports nothing if a pointer to package state reaches its writer through a function value, reflection, or a callee's store into its argument.
Unless the replay of a test shows a difference, the module builds, and each run discards the write. Replicas do not diverge, since each resets the variable.

**Promise.** The build refuses a package whose state a handler can change. The second release excepted pointers "through the heap or through reflection", but not function values.
Its analysis misses those too, so this is no regression.

**Cause.** A call is resolved only if it names a function or a method. A function's summary has the memory that it changes and returns, but not the pointers that it stores.

**Why it is open.** No fix was attempted, and none is shown to be impossible. Function values and stores need a points-to analysis across functions.
Treating each argument of an unresolved call as written would refuse a module that passes a constant table to a callback that only reads it.

**Test.** `TestFindReportsWritesThroughFunctionValuesReflectionAndOutputParameters` in `internal/modulebuild/hazard` is an expected failure for four sources.
