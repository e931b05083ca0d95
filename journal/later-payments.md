# Payments that finish later

## Problem

A model that tried the product as a payer could pay by ACH only by listing the bank's `pending` under `outcome.applied`. The audit then called a returned
payment applied, and webhooks needed an adapter that turned them into commands. Without that mapping, a 202 sends the intent to review after about two minutes.

## What an event does

| Option | Verdict |
|---|---|
| The event states the outcome, and is deduplicated by its ID | Rejected on paper. An event names a key, not a body or an attempt. After lost history the gateway can have the key with another body. After a resend beyond `key_retention`, a late `declined` of the first attempt would decline the second, which the module then pays again. An event during a payment hold would also change what matching compares. Each needed a rule of its own. |
| The event makes the payment due for a look-up | Chosen. A look-up already proves the key and the body, and stops during a hold. Deduplication needs no table of IDs: an event counts only if it states a later stage than any before. A leaked secret can cause look-ups and reviews, but no status. It costs one call for each new status, and needs a `lookup_url`. |

A bank's look-up may lag behind its event. So the payment keeps the announced status, and is looked up again until the two agree.

## Where a waiting payment is

| Option | Verdict |
|---|---|
| In the outbox | Pending intents are in segment files, of which one old intent keeps a whole file. They are also the backlog that divides the gateway's limits, and matching reads them all. |
| A timer each | The send queue holds 7.6 million, and then refuses commands. |
| A row by key, and an index by due time | Chosen. The leader reads the head of the index ten times a second. |

The index begins with the number of epochs, so that every payment of an earlier epoch is due. That replaces a pass over all payments after a restore, with its cursor and its completion
state. Acknowledging an event only once it is archived was the alternative. It would fail events in an archive outage, and a restore to an earlier time would still lose them.

The row is written when the intent is emitted, since an event can precede the answer and the outbox has no index by key. That is why the module opts in, and not the gateway's config.

## Finding the partition

A key is a hash that names no partition, and keys are permanent. The event goes to every leader, and those without the key refuse it without a log entry. A reference that the bank
echoes would save those messages, but would add a field to single, bulk and delegated calls that every adapter must store.

## Statuses for the module

Delivering `applied` before every `returned` would give all orders the same callbacks, but the audit would again call a payment applied that never was. The handler gets the previous
status instead. The end of the return period is the status `final`, not `applied` with a flag, so that a handler that adds the amount on `applied` cannot add it twice.

A first design replaced the status of a failed callback by the next one. The send queue's reference to that callback could then run a later review as a callback. Now a payment waits for its callback,
which is free, because the look-up can be repeated.

## Measured

One run of each, with three nodes, eight partitions, the stub and the client on four cores of a busy machine. CPU is that of the three nodes together, for the module `internal/testmodules/ach`.

| Case | Result |
|---|---|
| 1,000,000 transfers submitted, sent singly and accepted | 73 s, and 176 µs of CPU for each |
| Idle, with none and with those waiting | 0.08 and 0.10 cores |
| 41,953 of them settled at once, with events | 11.7 s, and 680 µs for each event with its look-up and callback. Each had exactly one look-up. |

An event thus costs four times as much as the payment. It was not profiled. Its HTTP request, its eight messages and the single look-up are the candidates, and a route that takes many events would be the first thing to try.

## Wrong guesses

- The first version reported successful look-ups to the circuit breaker. That would have hidden an outage of the send URL, so they are neutral now.
- Two of the first eight simulator seeds timed out. They had drawn a gateway without `lookup_url`, which the config refuses together with events.
- A look-up with the right key and body was taken as proof. Seed 8000020 disproved that. A restore lost a payment's decline, the credential changed, and the operator rightly resent it. A look-up under the old
  credential then found the first send, and the module got `declined` for a payment that the bank applied. Only a resend gives a key two executions, so a decline or return of a resent payment now needs review.
