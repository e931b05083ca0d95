# A batch of refused bodies stopped valid payouts

`effects/refused_batch_stops_payouts`. Found by: an independent model tester.

**How it showed.** Behind 2,000 payouts that a healthy bank refused with 422, 0 of 100 valid ones were paid in 60 s.

**Cause.** A regression of [the fix of K25](K25.md). Refusals opened the breaker, whose trials take intents in order, one every 2 s.

**Fix.** Refusals have a weight of their own, which keeps them from review but stops no call. Trials of the newest intent were rejected: they would have to reserve the whole backlog, so that the next leader would look all of it up.

**Cost.** A gateway that refuses everything gets each intent once. That binds them to its key scope: after a change of URL or credential they need review.

**Test.** `TestBatchOfRefusedBodiesDelaysNoOtherIntent` fails without the fix. The script now has 100 of 100 paid.
