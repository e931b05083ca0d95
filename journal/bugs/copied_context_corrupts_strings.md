# modules/copied_context_corrupts_strings

**Found by** an independent model tester. A handler that read one row through a copy of `sdk.Context`, and another through the original, committed the second row's bank account in the first.

**Cause.** The context held the invocation's bump allocator and generator by value. Each copy handed out the same bytes, which decoded strings alias, and the same IDs.

**Fix.** The context holds a pointer to that state, at the cost of one more load for each call. It takes effect when a module is rebuilt with this SDK.

**Test.** `TestCopyOfTheContextSharesItsMemoryAndGenerator` in `internal/command/modulebuild`, which runs natively and in the sandbox, failed before the fix. The script passes.
