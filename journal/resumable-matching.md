# Matching that keeps its progress

## The problem

After an ordinary power loss, eight scripts each kept all payments held: a failed page, a 429, a return, a large payload, a large page, continuing load, and changes of leader. On 15 machines a hold lasted four minutes,
and a superseded pass nine more. Matching was one pass that began again after any error. For each 500,000 listed payments it read all finished keys and all intents, up to an end that moved with the load.

## The design

The period is fixed and stored first. The finished keys are read once, while the last calls expire. Each page of the listing is then compared as it arrives, and nearly every payment ends there.
The others were in flight, so their intents are the oldest of their outboxes, and a scan in turns of one page ends once it has found them. Only a key that is still unknown costs a scan of all rows.
Pages and the cursors of that scan are stored on the lowest held partition, which is now released last.

The options below were rejected by reasoning. None was built.

| Question | Chosen | Rejected |
|---|---|---|
| Which side stays in memory | The finished keys, 12 bytes each | The listing: it needs each body or its digest, and can be read only after the wait |
| Progress across leaders | Segments in the log, and for a minute in the deposed node's memory | An owner with a lease: it survives a move, but not the kill that usually causes one. Only the cursor: a key that is listed before and after the change would not show as paid twice. |
| The period's end | The first leader's present plus the settling time, stored | The hold's own end: it needs no entry, but lists less than before |
| Returns between pages | Read the previous two pages again, require an overlap, and count the keys that have left them | Accept a lower count: with an offset as cursor, a return shifts one unread payment onto a page that was read, and the counts still agree. Demand a snapshot: no bank has to offer one today. |
| Where the scan of intents ends | When the listed keys are found, and at the first page's last sequence | At the cold start's sequence: it reads a backlog from before the loss |
| A key without an intent or a finished key | Read all rows once | Take it for lost: a bank whose clock is ahead lists older payments, which would be booked twice. An index by key: a random write for each payment, and absent from existing data. |
| Parallel pages | None | Slices of the period: a gateway may widen each, and the overlaps would look like repeats |

## Measured

The matcher against scripted partitions: 64 of them, 1.5 million listed payments, 3 million finished keys, 4,096 payments in flight and 2 million further intents. One run each, on a busy machine.

| | Before | After |
|---|---|---|
| Intents read, with their JSON | 8,016,384 | 389,120 |
| Pages of intents; of finished keys | 2,048; 192 | 159; 64 |
| Calls of the gateway | 1,500 | 1,500 |
| Entries before the release | 0 | 72, with 19 MB |
| Greatest sampled heap | 111 MB | 57 MB |
| CPU time, the scripted side included | 34 s | 9 s |

On real processes, with `request_timeout` 30 s and a paused leader, payments resumed 35 s after the cold start. Under load and with round trips of 200 ms, the hold ended after 11 s.
The hold was not timed on a cluster at 50,000 commands a second. Its least time there is the settling time plus 1,500 sequential pages.

## What changed in strictness

- A repeated key is now found anywhere among 8 million, and was found only within a batch of 500,000.
- While payments are returned, the count of all pages is not exact, so shorter periods confirm it ([`return_excuses_omitted_payment`](bugs/return_excuses_omitted_payment.md)).
- A fetched listing no longer compares the body of a pending intent whose key has already had a result. The history has that payment. A second reader found no such intent: a key is emitted once in a history, a review is no result, and `resend` is refused after an acceptance.

## Wrong guesses

- Reading one page again assumes that a page's count and its payments are one snapshot ([`return_inside_page_hides_lost_payment`](bugs/return_inside_page_hides_lost_payment.md)).
- Applying the keys of a stored row scan as soon as they are loaded would hide a resubmitted intent with another body: the first scan of intents would end without it.
- A manual hold alone does not repair a period that is too short ([`hold_precedes_lost_time`](bugs/hold_precedes_lost_time.md)).
