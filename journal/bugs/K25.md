# Status 400 for everything, or a wrong `lookup_url`, moved the backlog to review

`K25`. Found by: the project's journal.

**How it showed.** On real processes of `fc25118`, a bank that answered 400 moved 3,000 of 3,000 payouts to review. With a look-up that answered 404, 6 payouts with lost replies needed review after 150 s.

**Cause.** A refusal never counted toward the breaker, and a successful send counted as evidence that look-ups work.

**Fix.** After refusals of 128 entities in a row, further ones are retried. A look-up's failure with a status below 500 counts only if other look-ups work. The same runs now have 383 reviews, about the breaker's 128 entities on each of 3 nodes, and 0.

**Cost.** Those reach review only after other sends succeed. At first they also opened the breaker, [which stopped valid payouts](refused_batch_stops_payouts.md).

**Test.** `TestRefusalOfEveryBodyCountsAsAnOutage` and `TestWrongLookupURLMovesNothingToReview` fail without the fix.
