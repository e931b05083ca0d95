# modules/scheduled_query_never_answers

**Found by** an independent model tester, as a regression of scheduled runs. With a round trip of 10 ms, a query of 15 remote entities from `ctx.NewID` timed out on every retry.

**Cause.** A scheduled query takes 2.5 times its discovery, or more if it is late and is scheduled again. A retry got only the saved reads, which suit a past time, so it began anew.

**Fix** (protocol 3). A query's first schedule allows up to 50 ms a restart. If it still outlasts its request, the leader hands its attempts over to the retry (`internal/protocol/partition/query_handover.go`).

| Option | Result |
|---|---|
| Do not schedule a query | Its time could precede a write that it reads. |
| The retry joins the current attempt | Tried: it returned a row from before a write that had been acknowledged before the retry. Both tests below fail. |
| The retry takes the next attempt that the leader proposes after its arrival | Right, but with a delay of 65 ms between partitions, every request expired during the last attempt, 20 times in a row. |
| That, and a retry that has missed the last attempt begins after a random delay | Chosen. |

The retry must have the same session token, and the attempt must run under the active versions. An attempt that has not restarted for a request timeout is not handed over.

**Cost.** Under contention, a scheduled query holds its locks for up to 50 ms a restart longer. A retry that has missed the last attempt waits up to 0.7 s, and then discovers all reads again.

**Tests.** `TestQueryWithSlowRestartsIsScheduledOnce` in `internal/core`; `TestRetriesOfAScheduledQueryGetAnAnswerWithEveryEarlierWrite` and `TestRetryIsNotAnsweredByARunThatPrecededIt`
in `internal/protocol/partition`, which fail without the fix. They replace an expected failure that counted the restarts of a retry with saved reads, and required no answer.
On three real processes with a round trip of 20 ms, a query of 14 such entities failed after 30 s. It is now answered in about 4 s, with the latest write, four times in four.
