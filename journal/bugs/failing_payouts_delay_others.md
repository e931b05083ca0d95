# One provider's failing payouts delayed all others after an outage

`effects/failing_payouts_delay_others`. Found by: an independent model tester.

**How it showed.** After 3 s of status 401, 20 healthy payouts waited 163 s behind 100 failing ones.

**Cause.** The breaker stayed open on failures that would not have opened it, and each trial took the oldest intent.

**Fix.** Any authenticated answer to a send removes the weight of failures to connect or authenticate. The trials of retries rotate among entities.

**Cost.** None.

**Test.** `TestFailingEntityDelaysNoOtherAfterAnOutage` fails without the fix. The script now pays the 20 in 0.7 s.
