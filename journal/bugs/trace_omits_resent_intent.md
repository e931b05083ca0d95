# The trace omitted a resent intent

`effects/trace_omits_resent_intent`. Found by: an independent model tester.

**How it showed.** After `effects resolve KEY resend`, the trace of the emitting leaf had no intent.

**Cause.** The trace bisects on leaf indexes that rise with the sequence, and a resend gives an old leaf a new sequence.

**Fix.** From protocol 3 a resent intent also records the leaf of the resend, on which the bisection runs, and an index key lists it under its emitting leaf. Intents that were resent under protocol 2 stay unlisted.

**Cost.** One key for each unfinished resent intent.

**Test.** `TestResentIntentIsListedUnderItsEmittingLeaf` fails without the fix. The script passes.
