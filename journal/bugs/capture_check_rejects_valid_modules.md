# The check of captured variables rejected two kinds of valid modules

`capture_check_rejects_valid_modules`. **Found by** a model tester, with the real build and cluster, in a fix of [`indirect_write_passes_build`](indirect_write_passes_build.md). No release had it.

| How it showed, after a rebuild | Cause | Fix |
|---|---|---|
| A main package with `//quorate:allow-reset` passed its cache to a closure of a helper package. The build passed, and each command got `handler_error`. | The helper's captures were checked, whoever owned their memory. | The imports of a resettable package register no captures. |
| A run with 100,000 calls of a binary search exceeded the instruction limit. The earlier build ran 160,000. | Initialization called that function too, so its closure was registered, and each call allocated the captured variables. | A function that other code than initialization uses registers none. |

**Cost.** Those captures are left to the analysis, as in earlier releases. The manual lists them.

**Tests.** `TestCoverageOmitsTheCapturesOfWhatAResettablePackageImports` and `TestFindCapturesOmitsFunctionsThatARunMayCall` in `internal/command/modulebuild/hazard` fail without the fixes.
