# K7: package state of a module's main package

**Found** by reasoning, in `journal/data-loss-review.md`. A counter in the main package gives every command the same value, so rows keyed by it overwrite each other.

**Cause.** The build's analysis found such writes, but exempted the main package, and the replay of tests covers only handlers that a test calls twice.

**Fix.** The main package is refused like any other, unless it has `//quorate:allow-reset main`. The analysis also reports two forms that are usual there: a variable of `init` that a handler
captures, and the receiver of a handler that is a method.

**Cost and limits.** A module that uses a package-level variable as scratch space needs the directive. The analysis [does not follow every pointer](library_write_passes_build.md); the replay
of tests covers the others. Artifacts that are already built are not analyzed.

**Test.** `TestBuildRefusesStateOfTheMainPackageWithoutATest` in `internal/command/modulebuild` failed before the fix.
The second release's `quorate module build` accepted a new project with an untested counter, and today's refuses it.
