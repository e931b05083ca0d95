# Checking package state at run time

**Problem.** The sandbox resets a module's memory after each run, so a write to package state is silently lost. The build's static analysis missed eleven known forms of write
([indirect_write_passes_build](bugs/indirect_write_passes_build.md)), and refused three valid programs ([build_refuses_other_element](bugs/build_refuses_template_copy.md)). Each earlier fix of one kind had caused the other.

**Options.** Only the last was built; the others were rejected by argument.

| Option | Result |
|---|---|
| Reject any change to the image | The allocator, the stack and the SDK's arena are in the image. A claim marks 20 cards. |
| The guest compares its state with a copy | It needs no protocol version, but its fuel grows with the state, so an embedded table would no longer be free. |
| The guest lists its state's memory once, and the host compares the ranges on marked cards | Chosen. |

**Design.** The build overlays each package of the author's Go module with a file that registers its variables, and adds `modulebuild/statewalk`, which follows them by their types.
The host calls that export after it has captured the image. A node of an earlier release never calls it and has the same image, so builds can be mixed; the comparison begins with protocol 4.
The ranges pass through the existing import `log`, since such a node refuses a new import. An artifact without the export is not checked.

A false rejection is committed, so the walk enters only structs that cannot initialize themselves lazily: the author's, and a list of standard ones. It omits a slice's spare capacity,
which a harmless `append` writes. Exempt variables are walked first, so memory that they share is exempt too.

**Result.** All eleven missed forms are rejected, and the three programs build. `testdata/packagestate` has 23 writers, all rejected, and nine other handlers, none rejected:
among them a garbage collection, `regexp`, `sync.Pool`, `sync.Map` and `strings.Replacer`. The check costs no fuel: a claim of 5 lines takes 142,516 with and without it.
Its time was below the noise of a loaded machine: 6.6 µs with it and 7.1 µs without, one run each.

**An independent test** deployed a new artifact on three nodes of the third release, upgraded them one at a time, and finalized. Results were equal on every mix, no replica diverged, and the rejections began with protocol 4.
Reads of `big.Rat`, `url.URL`, `text/template`, `list.List` and a map of 60,000 pointers were not rejected. One write was missed: deleting one member of a `map[int]struct{}` and adding another
changes neither the length nor a visited slot. The walk now also covers a map's groups, which needs the layout of Go 1.26; `set_replacement` fails if a later toolchain skips that.

**What did not work: deleting the static analysis.** Three kinds of state are beyond the check, and the analysis protects them today.

- A closure's captured variables have no type at run time. The collector's pointer maps would find them, but a captured `sync.Once` and a counter are both an integer that goes from 0 to 1.
- The body of a `sync.Once` runs again in every run, and may write any variable of its package or its imports. Those packages are therefore exempt.
- The go command refuses an overlay in its module cache, and a dependency may initialize itself lazily without `sync.Once`.

The build now ignores a finding only if it is indirect and the check is certain to cover the variable's type (`hazard/coverage.go`). So no write that was refused is now lost, under protocol 4.
Both bugs remain for unchecked state, each with an expected failure.

**Narrowing the exemption of `sync.Once`.** Marking the writes inside a `sync.Once` in the rewriter would be exact, but was not built: a node of the fourth release would compare the added ranges
without the marks and reject valid runs, so it needs a second export and a protocol rule. The build now bounds the body's writes instead (`hazard/lazy_state.go`), which changes no node and no module without a `sync.Once`.

A body without captured variables or dynamic calls can start only at the variables that it and its callees mention. Exempting only those would reject falsely: `view = table[1:3]` is written, and `table` is checked.
So each variable whose type could overlap with them is exempt too (`hazard/memory_shape.go`). Any other body exempts its package and imports, as before. That includes the common struct with a `sync.Once` field whose method fills it.
The marks in the rewriter remain the next thing to try for those. Captured variables are now [registered by the build](bugs/indirect_write_passes_build.md).

## Checking everything, and deleting the analysis

The analysis (1,477 lines) still alternated between missed writes and false refusals, and took over seven minutes on google/fhir. It had to stay only for the state that the check omitted.

| Option | Result |
|---|---|
| Refuse every reachable variable that the check omits | Rejected by reading. The check omitted all dependencies, so moov-io/ach, which changes nothing, would need a directive for each of its packages, and nothing in them would be checked. |
| Follow the collector's pointer maps from the data segment | Rejected. A Wasm binary has no data symbols, so the runtime's variables cannot be told from a library's. |
| Excuse the writes inside a `sync.Once` | Rejected, as before: it misses a counter that the body allocates. |
| Extend the check to all state, and refuse what has no type | Chosen. |

Each of the three obstacles above had a way around it.

- **Dependencies.** The go command refuses an overlay in its module cache, but not one in a replacement directory that exists only in the overlay. The path is relative, so the code hash stays reproducible.
  The assembler needs a real directory, so a dependency with Wasm assembly must be vendored.
- **Closures.** Every closure and method value now registers its captures, wherever it is created. `runtime.findObject` shows whether a variable is on the heap, so the registration makes none escape.
  That costs `submit_claim` 118 of 139,617 fuel, and the artifact of `claims` 60 of 3,419 KiB.
- **`sync.Once`.** It is no longer special: one that fires in a run has changed package state. It was a trap anyway, since its body ran again in every command.

The price is that a library with a lazy cache needs a directive, and that a path which no test reaches is rejected on the cluster instead of running. That is the safe direction: the alternative was a wrong value.
moov-io/ach now builds in 13 s without a directive, and its reader passes the check. google/fhir is refused after 22 s, with the three directives that it needs. With them it exceeds a module's memory during initialization. Those times are single runs on three busy cores.
