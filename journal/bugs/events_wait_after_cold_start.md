# After a cold start, an event waited for the look-up of every tracked payment

**Found** by a model tester, by reading.

**Cause.** The index of due payments begins with the epoch count, and the leader read only its head. Every payment of an earlier epoch precedes one that an event has made due.

**Fix.** The payments of earlier epochs get half of each batch, with a cursor of their own.

**Test.** `TestEventDoesNotWaitForTheLookupsAfterARestore`.
