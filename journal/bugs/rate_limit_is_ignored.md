# A rate limit was ignored once the backlog consisted of retries

`effects/rate_limit_is_ignored`. Found by: an independent model tester.

**How it showed.** A bank that admits 2 calls a second got 42, and in a longer run 139 payouts needed review.

**Cause.** An intent's third 429 was taken for a limit on that intent alone.

**Fix.** A limit is shared if intents succeed after a 429. For two minutes after such a success, 429s do not count toward review, and they lower the rate while they outnumber successes.

**Cost.** A limit on one provider can lower a node's rate while that provider makes most of its calls.

**Test.** `TestRateLimitIsFollowedWhenTheBacklogConsistsOfRetries` fails without the fix. The script now has up to 7 calls a second, still above the bank's 2, and no review.
