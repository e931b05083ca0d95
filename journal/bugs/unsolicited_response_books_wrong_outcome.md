# A stray response was booked for the next payout

`effects/unsolicited_response_books_wrong_outcome`. Found by: an independent model tester.

**How it showed.** A front end answered 504, and wrote the late answer on the same connection. Every later outcome on it was booked for the wrong payout, and a reissue paid twice.

**Cause.** A connection was checked only for bytes that were buffered when a response ended.

**Fix.** Before each reuse the connection is read without blocking, through TLS, and replaced on any data or on its end. That leaves an answer that arrives after the next request was written,
so a connection is also closed after a 408, a 5xx, or an answer that names another key. A second keyless answer after an ordinary one, arriving during the next call,
is indistinguishable in HTTP/1.1; an answer that repeats its key excludes it.

**Cost.** One system call for each call, and one dial for each 408 or 5xx.

**Test.** `TestIdleConnectionThatReceivedDataOrWasClosedIsNotReused` and `TestLateAnswerIsNotTakenForTheNextCall` fail without the fix. The script passes.
