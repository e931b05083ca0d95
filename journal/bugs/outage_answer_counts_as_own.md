# An outage with status 402 moved the backlog to review

`effects/outage_answer_counts_as_own`. Found by: an independent model tester.

**How it showed.** With 402, or 200 `{"status": "maintenance"}`, for every send, 400 of 400 payouts needed review.

**Cause.** These answers and a bare 409 counted as being about the key, although they name none.

**Fix.** Only a 202, a replayed answer, and a 2xx or 409 that names the key are about it. Six rows of `TestOnlyAnAnswerThatStatesTheOutcomeSettles` required the bug: a review without any success.
They now expect a pending intent, and the new test requires the review once another intent has succeeded.

**Cost.** Such an intent stays pending until another succeeds on its node.

**Test.** `TestAnswerThatNamesNoKeyCountsOnlyAmongSuccesses` fails without the fix. The script now has 0 reviews.
