# The build ran a test's fakes twice

`build_repeats_fake`. **Found by** a model tester, by reading and then with `quorate module build`, in the second run of [`indirect_write_passes_build`](indirect_write_passes_build.md). No release had it.

**How it showed.** Two projects link a fake callee, as the manual advises, and pass `go test`.

| The fake | The fourth release | With the second run |
|---|---|---|
| Reports its request on a channel with room for one | Builds | Had not ended after 100 s |
| Answers from a list; the test then calls a handler that uses `time.Now` | Refuses that handler | Builds: the test failed unseen, before that call |

**Cause.** The second run called its callees again, also one with `DisableReplay`. It also repeated the handlers of modules that only a test declares.

**Fix.** The build passes its manifest hash, and only handlers of that module run twice, now also as callees. The second run takes its callees' answers from the first. A call that the first has not made is rejected, so the sandbox differs from that run.

**Cost.** None measured. A fake inside the built module still runs twice, unless its test calls `DisableReplay`, as the manual requires.

**Test.** `TestBuildRepeatsOnlyTheHandlersOfItsOwnModule` in `internal/command/modulebuild` fails without the fix.
