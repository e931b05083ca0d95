# A gateway's margin kept the hold while returns continued

**Found by** a model tester, on real processes. The [fix for an omitted repeat](return_excuses_omitted_repeat.md) had caused it. No release had that fix, and no answer was wrong.

**How it showed.** A correct bank added 100 ms to both ends of each period, stated that, and returned a payment at every 9th call. Its hold of 400 payments had not ended after 45 s and 1,007 calls. Before that fix it ended after 116 or 152 calls.

**Cause.** Two slices shared the payments of the margin. Every listing of their overlap ended after the confirmed period, and so was refused.

**Fix.** The reader remembers what the gateway added to a refused overlap. Later slices begin that much earlier, and their overlaps end that much earlier. An overlap still begins with its slice, and still must end within the confirmed period.
Beginning only the overlap earlier was rejected, since it could then show a first payment that the slice lacks. The margin is forgotten if an overlap lacks a key, because it may have been too large.

**Cost.** Only for such a gateway: each slice is longer by the margin, and each leader needs one refused slice to learn it. A margin so wide that every slice meets a return still falls under `returns_keep_hold_of_widened_listing`.

**Test.** `TestMarginOfAPeriodKeepsOnlyTheHoldOfAnOmittedRepeat` in `internal/protocol/partition` fails without the fix.
