# The breaker stayed open for a bank that answers 202

`effects/breaker_stays_open`. Found by: an independent model tester.

**How it showed.** After a short outage, 0 of 12,000 payouts settled in 60 s.

**Cause.** Each trial took an unsent intent, and its 202 did not close the breaker.

**Fix.** A 202 closes it, and trials alternate between due and unsent intents.

**Cost.** None.

**Test.** `TestAcceptedSendClosesTheBreaker` fails without the fix. The script now settles all in 7 s.
