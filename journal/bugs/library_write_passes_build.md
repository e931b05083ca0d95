# The build accepted a handler that adds to a package-level `big.Int`

**Found by** a model's reading of the analysis.

**How it showed.** A handler without a test kept a total in a package-level `*big.Int`. On three real nodes, each of three deposits of 100 answered a total of 100.
Replicas do not diverge, since each resets the variable.

**Cause.** The [analysis](K7.md) knew a short list of the standard library's writers, and took every other function for a reader. It also followed only aliases that `:=` defines.

**Fix.** A standard method now counts as a write to its receiver unless it is a known reader, and output parameters are recognized (`hazard/standard.go`). Aliases are followed through
declarations, assignments, `range`, type switches, conversions, fields, copies of structs, results of functions and method values (`hazard/aliases.go`). Sends and receives on a channel are writes.

**Cost and limits.** Such modules no longer build without `//quorate:allow-reset`. Conditions are not evaluated, so a variable that may refer to package state counts as doing so.
A module that computes with `shopspring/decimal`, `cockroachdb/apd`, `go-money` and `x/text` still builds. A pointer that a callee stores in its argument, or that passes through a function value or reflection,
is still left to the replay of tests: see [indirect_write_passes_build](indirect_write_passes_build.md).

**Tests.** `TestFindReportsWritesByTheStandardLibrary` and `TestFindReportsWritesThroughAliases` in `internal/command/modulebuild/hazard`. 35 of their sources fail without the fix. The module above is now refused.
