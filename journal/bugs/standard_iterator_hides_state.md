# A standard iterator or a context hides package state

**Found by** a model tester.

**How it showed.** With `var tiers = slices.Values([]*tier{{}})`, a handler that counted in each tier built, and returned 1 from every command. The fifth release had refused it.
A counter in the value of a context or in the writer of a logger, and the offset of `strings.Lines`, were lost in that release too.

**Cause.** The build makes closures register their variables, but does not rewrite the standard library. The walk omitted the structs of `context` and `log` whole.

**Fix.** A call of a standard function that returns a function registers its arguments, unless a `range` or a collector such as `slices.Collect` consumes the result at once.
A single-use iterator counts its uses. The walk follows the interface fields of `context`, `log` and `log/slog`. Following those of every omitted struct failed: `strings.Replacer` fills one lazily.

**Tests.** `TestRunThatChangesPackageStateIsRejected` in `internal/process/sandbox`.
