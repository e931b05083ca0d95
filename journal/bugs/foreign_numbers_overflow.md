# Numbers from other systems overflowed

`foreign_numbers_overflow`. **Found by** a model tester.

**How it showed.** A token whose `nbf` is 2^63-1 or 1e19 was valid now, and one with such an `exp` had expired. From reading: a `Retry-After` above 2^32-1 meant no delay, and an object store's stated size went to `make` unchecked.

**Cause.** Each number was converted before it was bounded.

**Fix.** Claims are compared as floats, and clamped before the conversion. `Retry-After` saturates. An object is read in chunks of 256 MiB, so only a larger one is copied. The times of a listing, the timestamp of an event, `retry_after` and the settings of expiry and tokens were read too, and were already bounded.

**Test.** `TestDistantTimesDoNotOverflow`, `TestLongerRetryAfterNeverGivesAShorterDelay` and `TestStatedSizeBeyondTheContentIsAnError`.
