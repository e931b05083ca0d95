# The last payouts of a drain took minutes

`K24`. Found by: an independent model tester.

**How it showed.** 2,960 payouts drained through the stub, which dropped 20% of its replies and accepted 300 calls a second. Each of three nodes was killed once. All but about 30 were settled
after 28 s, but the whole drain took 72, 76, 94 and 104 s on `fc25118`, and 30, 58, 62 and 78 s just before this fix. With the cluster's own rate set to 300, it took 16 and 25 s. No run lost or repeated a payout.

**Cause.** The backoff doubled with every failure of an intent. After the 429s that it collected in the backlog, each lost reply cost it up to 30 s more.

**Fix.** 429s and other failures back off separately. Three runs then took 28, 32 and 36 s.

**Cost.** An intent that fails in both ways gets a few more early retries.

**Test.** `TestRateLimitDoesNotLengthenTheBackoffAfterALostReply` fails without the fix.
