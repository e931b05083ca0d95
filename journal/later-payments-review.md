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

