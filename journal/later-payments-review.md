# An independent test of later payments and tracing

A model that wrote neither read the code behind their promises, and then ran them on real processes.

## Returns that reached no module

Two kinds of return got only a refused event and a warning, so the module's books stayed wrong. The rule now is that a payment is looked up for as long as it has a row, and that a lost payment gets one.

| Case | Option | Verdict |
|---|---|---|
| Lost payment | Its handler also writes the effect key | Rejected. Every resubmitted command would fail with `handler_error`. |
| | A command that emits the key again restarts the statuses | Rejected. One return would be reported twice, and the module would pay it twice. |
| | A row from the handler's commit, which a later intent never replaces | Chosen. An intent with the same payload ends without a callback, and one with another is not tracked. |
| Return after `final` | Deliver it at once | Rejected. `final` has told the module that it may delete the payment's rows. |
| | A review, whose resolution delivers it | Chosen. It is durable and has an alert. A final payment keeps its payload for its last 7 days, and costs one more look-up. |

[What remains](bugs/return_of_unlisted_payment.md) is a return after the row has gone, or after an operator has settled the payment.

## A client could change the bulk lines

Any `traceparent` header, which proxies add by themselves, added a member to the intent's bulk line. The released stub ignores it, but the released manual lists the members and promises no others.
A gateway that decodes strictly would have refused each such payout. The member now needs `bulk_traceparent`. A header of the whole call would need 28 KB for 512 lines.

## Expiry

Nothing expires without both a module's handler and an operator's retention, and the effect key outlives the payment's row. The runtime cannot tell which row belongs to a payment, as for a plain callback.
Keeping every row of an entity with an open payment was rejected, since a provider always has one. An update brings its payload, so a return reaches the module even if its row has gone.

## Real processes

Each cluster had three nodes and four partitions, and four clients sent traced commands. The module recorded every status, and its rows were compared with the stub's call log.
No payment was sent twice, every payment ended with the bank's status, and `audit replay`, which the third run omitted, matched. A lost payment that had come back before the listing was rightly booked nowhere.

| Payments | Steps |
|---|---|
| 2,246 | Lost and repeated events, lost answers, five kills of a node, a pause, and `--no-roll-forward`. 471 lost payments were followed, 39 of which a command emitted again. 74 returns came after `final`. |
| 1,124 | TLS, a rollback to a version without `OnUpdate` and back, a full restart, and a cold start on old disks with `--accept-data-loss`. The TypeScript client verified 358 proofs of five outcomes. |
| 971 | A move to another bank and back. That bank got only look-ups, every payment needed review, and each ended right after its resolution. |
| 5,068 | The released stub with bulk calls, a rolling upgrade from `9722a29` with one node rolled back, `finalize-upgrade` with paused intents, and `bulk_traceparent`. No entity ID was in a span or a metric, and a retry with another trace got the first receipt. |

Events with another secret, a time 400 s off, an unknown gateway or key, 70 KB, or a false status got the documented answers, and changed no status.

The first run showed a trap. The return of a lost payment had the reason `paid_in_statement`, for which the manual advised `applied`, and that ends the look-ups. A lost payment no longer gets that reason, and the manual covers the other payments.

Only 1 of 18 simulator seeds had an unconfirmed payment, for which the fixed seeds search. Some events now precede the bank's change, and 7 of 12 seeds have one.

Not run: the expiry of keys on real processes, a lost payment in the simulator, whose ACH module has no handler for one, and a real OpenTelemetry Collector.
