# The build accepts an indirect write to package state

**Found by** a model developer, as what [library_write_passes_build](library_write_passes_build.md) left open, and by an independent model tester (`modules/build_misses_indirect_state`).

**How it showed.** The analysis reported nothing if a pointer to package state reached its writer through a function value, reflection, or a callee's store into its argument.
The tester added an embedded pointer behind an interface, a variable from a loop's previous iteration, and a recursive function's result: three real nodes answered 1, 2, 3 instead of 1, 3, 6.
The fix of [build_refuses_template_copy](build_refuses_template_copy.md) added a write to the result of an `append` that had spare capacity.
Unless the replay of a test shows a difference, the module builds, and each run discards the write. Replicas do not diverge, since each resets the variable.

**Promise.** The build refuses a package whose state a handler can change. The second release excepted pointers "through the heap or through reflection", but not function values.
Its analysis misses those too, so this is no regression.

**Cause.** A call was resolved only if it named a function or a method. A function's summary had the memory that it changes and returns, but not the pointers that it stores.
A call through an interface omitted the step to an embedded field, assignments were read in source order, and a recursive query had no roots.

**Fixed.** Two of the tester's five cases were regressions: an assignment before a `break`, and a deferred one to a named result. The analysis now also follows
a function variable or field with one assignment, a callback (for each call site), an unconditional store by a callee, the dynamic types of an interface, one previous iteration,
one level of recursion, and the elements of a local slice or map that come from one `append` or `Clone`.

**Attempts that failed.** Each refused legitimate code, and was narrowed.

| Attempt | What it refused |
|---|---|
| Conditional stores by a callee | `cockroachdb/apd/v3`, which stores a sentinel pointer and compares with it before each write |
| A callee's stores to elements | A write to one key of a map after a helper has put a constant table at another |
| Elements from a previous iteration | A loop that fills some elements with new slices and the others with a default |
| Elements of any `append` or `Clone` | A write to an element that precedes the appended one, or that was replaced through its address |

**Cost.** Of 94 programs, 17 with third-party libraries, no legitimate one has a newly refused package. The analysis of a module with protobuf took 4.9 s instead of 3.5 s, in one run each on a shared machine.

**Check at run time.** The sandbox now [rejects a run](../package-state-check.md) that changes a variable of the author's packages, however it reaches it.

**Beside a `sync.Once`.** The check omitted its whole package and the imports. It now [omits only what the body may write](../package-state-check.md), if the build can bound that. No fuel changes.
`beside_once` in `TestRunThatChangesPackageStateIsRejected` fails without it, and `TestCoverageExemptsOnlyWhatTheBodyOfAOnceMayWrite` has the aliases that must stay exempt.

**Captured variables and receivers.** They have no type at run time, so the build's overlay now wraps each closure and method value that initialization creates in a call that registers them (`hazard/captures.go`).
The registry has weak pointers, so a temporary is neither kept nor walked. No node changes. Cases `captured` and `receiver` fail without it.

**A second run in the tests.** For a build, `sdktest` runs each invocation [of the built module](build_repeats_fake.md) again before its commit, and records that run too if it differs. So one call shows a counter, wherever its memory is.
A project with a counter behind a `sync.Once` and reflection, and a test with one call, built before and is refused now. `TestOneCallInATestShowsAWriteToUncheckedState` in `modulebuild` fails without it. No node changes.
The build of `claims`, with 28,650 invocations, took 26 to 28 s of CPU in four runs, against 26 s in three. It took 36 to 41 s until the harness kept the hash of its manifest.

| Other attempt | Result |
|---|---|
| An unrecorded run before the recorded one | Built, and replaced: it overwrites what the previous call has left, and so hides a comparison with the last request. |
| A second run in the sandbox, without the reset | Not built. The SDK's arena relies on the reset, also in deployed artifacts. |
| The build wraps each `sync.Once` body, and the host excuses only the writes inside one | Not built. It needs a second export and a protocol rule, and would cover a struct's own fields. It misses what the body allocates, as in the test above, and every dependency, whose variables have no type at run time. |

**The rest** ended with the analysis: the check at run time now [covers all state](../package-state-check.md#checking-everything-and-deleting-the-analysis) that no directive exempts.

**Tests.** `TestRunThatChangesPackageStateIsRejected` in `internal/process/sandbox`, and `TestSandboxChecksTheStateOfADownloadedDependency` and `TestBuildRefusesStateThatTheSandboxCannotCheck` in `modulebuild`.
