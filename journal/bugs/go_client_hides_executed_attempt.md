# The Go client reported `unavailable` for an operation that had run

**Found by** a model tester, on real processes, with operations that have no body, such as a rollback or a revocation. The node died before it answered.

**Cause.** `net/http` repeats a request with an `Idempotency-Key` if it can rewind the body. The client cleared `GetBody`, but an empty body is `http.NoBody`, which needs none.
Only the error of the second dial was returned, and that means "not executed".

**Fix.** An operation always has a body that cannot be rewound.

**Test.** `TestTransportDoesNotRepeatAnOperationWithoutABody` in `client`.
The tester's script now gets `outcome_unknown`, but still exits with 1: its pattern also matches the last failure that this message quotes.
