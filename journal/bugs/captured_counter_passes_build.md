# The build accepted a counter behind a local function

`modules/captured_counter_passes_build`. Found by: an independent model tester.

**How it showed.** A handler took its row key from a closure of `init` that counts. Five commands left one row.

**Cause.** The [analysis](K7.md) kept a local closure in initialization if it was only ever called, also when a handler called it.

**Fix.** A closure that outlives initialization takes with it the closures of the variables that it names.

**Cost.** Such modules no longer build. The opposite error remains, and is safe: a function that `init` passes as a value counts as a handler's, so its writes are refused without `//quorate:allow-reset`.

**Test.** `TestFindReportsOnlyWhatAHandlerCanChangeOrRead` has four more such sources, and fails without the fix. The script's module is now refused.
