# A request ran after it was refused with `id_conflict`

**Found by** a model tester, on real processes, from another's lead. Two requests shared an ID. A link was down for 20 ms, so the second was forwarded twice.
One copy met the first request's attempt and got 422. That attempt aborted, and the other copy ran. Without any fault, 112 of 3,517 such IDs got 422 and never committed.

**Cause.** Dedup answered `id_conflict` from an undecided attempt. Routers and clients take that code as true of every copy.

**Fix.** The leader treats that refusal as a conflict, and proposes the request again until the attempt is decided. The entry's result is unchanged, so it needs no new protocol.

**Test.** `TestIDConflictWaitsForTheOtherRequestsRecord` in `internal/protocol/partition`.
