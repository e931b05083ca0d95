# The expired cursor of a slice discarded the whole listing

**Found by** a model tester, from reading the code, and then shown on real processes. No release had it, and no answer was wrong.

**How it showed.** 30,000 payments were lost, returns continued, and the bank's cursors expired after 1.5 s without use. The node read the whole listing again, and needed 594 pages and 109 s.
In the simulator, where every tenth cursor of the slices expires, the hold never ended.

**Cause.** Each pass of the [slices](return_excuses_omitted_payment.md) reads the lost payments' records again and then rests, so its pauses grow with the loss. A refused cursor discarded all pages, as one of the first reading must.

**Fix.** It makes only its slice incomplete. The same run then took 357 pages and 66 s.

**Test.** `TestExpiredCursorOfASliceDiscardsNoOtherPage` in `internal/protocol/partition` fails without the fix.
