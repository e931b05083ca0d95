# The build replayed a test's invocations of another version

`build_replays_other_version`. **Found by** a model tester, by reading and then with `quorate module build`, in the second run of [`indirect_write_passes_build`](indirect_write_passes_build.md). No release had it.

**How it showed.** A test that rolled back with `Harness.Deploy` made the build refuse a valid module: "handler deposit behaves differently in the sandbox". A test that upgraded to the built version had none of its invocations replayed.

**Cause.** The harness kept the manifest hash of its first recorded invocation, and the build selects the invocations by that hash.

**Fix.** `Deploy` discards the hash.

**Cost.** None.

**Test.** `TestBuildReplaysOnlyItsOwnVersionOfATestThatDeploysAnother` in `internal/command/modulebuild` fails without the fix.
