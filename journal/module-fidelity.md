# Making a module's tests predict the cluster

## Problem

500 inserts keyed by `xid.New()` left 500 rows under `go test` and one on the cluster. The sandbox restores one memory image for
each command, so xid's counter always has the same value. `time.LoadLocation` read the host's files in tests, and failed in the
sandbox. Files, the environment, the clock, map order, fuel and memory differ in the same way.

## Options

| Option | Covers | Why not alone |
|---|---|---|
| `sdktest` runs the Wasm | Everything that is tested | The SDK would need wazero and the rewriter, and no longer be a copy without dependencies. `Harness.Run` closures, coverage and debuggers would stop working. Not built. |
| A fresh native process for each invocation | Counters | xid seeds its counter from randomness at start, so the test would still see 500 rows. Not built. |
| Static analysis | Untested code; names the package | Without a pointer analysis it misses writes. It cannot see fuel, memory or map order. It cannot tell a cache from a counter. |
| Record the tests' invocations, and replay them in the sandbox at build | Everything that is tested, whatever the cause | Says nothing about untested code, and does not name a cause. |

## Decision

The last two together. The replay is the sound half: it uses the production sandbox, and compares the result, the rejection and
each host call. Calls may come in any order, since a loop over a map that writes rows is harmless. The analysis refuses state
in imported packages, which an author cannot see, and supplies the possible causes when a replay differs.

The main package may still change its own variables: the reset is documented, a scratch buffer is legitimate, and the fault
catalogue requires that such a handler runs alike on every replica. A counter there is caught by any test that calls it twice.

The analysis uses `go/types` alone. `golang.org/x/tools` has SSA form, but no longer a pointer analysis, so it would have had the same gap.

Time zones are fixed, not refused: the tag `timetzdata` is set when the analysis reaches `time.LoadLocation`. Setting it always
would enlarge every module's memory image.

The hazard to watch is a false refusal, so each check has an exception: `//quorate:allow-reset` and `Harness.DisableReplay`.
