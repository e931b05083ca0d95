# Renewing command IDs

## Problem

A cold start sets a fence, and every ID stamped before it is `too_old`. Clients kept one ID for all retries, so a restart of three
processes ended 90% of the commands begun meanwhile that way, and a restart of `dev` during `submit --file` dropped 689 lines that had
never run. The restart marker removes most cold starts; reboots remain.

## Rule

A client renews an ID that it generated, before it sends it, while every attempt was definitely refused. Never after `too_old`: a
decider that lost history can give that answer for an attempt that paid.

| Choice | Why |
|---|---|
| IDs are stamped 500 ms ahead | Renewal alone leaves a race: an ID stamped just before the fence arrives just after the partition has begun to serve. The fence already covers a lead of 1 s, and the permitted skew takes 250 ms of that. |
| Renewal at the moment of sending, once 250 ms of the lead are used | A call can wait for seconds in a queue or for the retry budget. Renewing every retry would cost `submit --file` a sync for each capacity refusal. |
| No renewal after `clock_skew` | A leader whose clock is behind would never catch up with an ID that moves. |
| A call does not end while its `IDStore` writes | Otherwise the job could send the old ID again while the log receives the new one, and a later run would execute the line twice. |
| `Command.IDStore` is an interface | A function field was tried first. It made `Command` incomparable, which broke a test that uses it as a map key. |
| A stream that ends with "node is stopping" refuses its unanswered requests | The node answers all that it admitted before it sends that. Requests that crossed the message had counted as unknown. |

## The log of IDs

| Option | Cost |
|---|---|
| Append renewals | A new format, a map of all renewals when a job resumes, and no simple truncation of unsent IDs |
| Overwrite the record | A power loss can tear a record that spans two sectors, and a wrong checksum refuses the job |
| **Overwrite, after a redo file** | Three syncs for each group of renewals, and none on a healthy cluster |

A job that stops marks the records of lines that it never executed, because the next run cannot know that otherwise.

## What remains

A line that is in flight at a cold start has an unknown outcome. With 1,024 lines in flight and all five nodes stopped by SIGTERM and
their markers deleted, 0 to 330 of 30,000 lines ended `too_old` in 12 runs. In the four that were traced, the node had lost its majority while it
forwarded them. I expected that pausing the submitter first would leave none; it then writes to connections that it does not yet know to be closed.
With the markers kept, no line is lost.

A command that crosses partitions can still end `too_old` if the other partition's fence is over 250 ms later than its home's.

## A timeout during a refused retry

`TestColdStartDuringSubmitDropsNoLineThatWasRefused` lost 1 and 2 of 30,000 lines as `too_old` in two runs. Its job times out against a minority.
By reading: a retry that is in flight at that moment has an unknown outcome, although it is about to be refused, and keeps its ID. The Go client now
starts no retry of a provably unexecuted command in the last quarter of its timeout, at most 2 s. The first version measured that from `RequestTimeout`
alone, so an earlier deadline of the context still interrupted a retry; the margin now precedes whichever ends first. The TypeScript client has the same margin before
`timeoutMs`. An `AbortSignal` does not tell its deadline, so it gets none.

At a load average near 280 on 32 cores, that test's other case and `TestCommandsBegunDuringAColdStartRunOnce` also failed once, with `too_old`.
That was not traced. An ID is renewed only 250 to 500 ms ahead, so a longer delay on its way would have that effect.
[K9](bugs/K9.md) and [K10](bugs/K10.md) remove that dependence, and the one on the other partition's fence.
