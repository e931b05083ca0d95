# A return could excuse the omitted second payment of a key

**Found by** a model tester, on real processes, after the author of [the slices](return_excuses_omitted_payment.md) had named the case. No release had it.

**How it showed.** A faulty bank had paid one key twice, 20 s apart. It counted both payments, and listed each key once for a period. With a return during the reading, the hold ended unaided. Without one, it stayed.

**Cause.** The slices shrank until the two payments were in different ones. Each was then complete, and had only keys of the first reading.

**Fix.** A key that an earlier slice has had must be in a listing of the overlap, unless the first reading had it twice. Otherwise the slice is incomplete. The keys of confirmed slices are stored, so a new leader has the same rule.
A first version accepted an overlap that the gateway had widened into the new slice, which still hid a second payment there. Such an overlap is now requested again with an earlier end, and then refused.

**Cost.** Only with returns. In the simulator, 30 pages with a random return at every 5th, 9th or 20th call take 128, 115 and 39 calls on average over 12 seeds, instead of 118, 111 and 39. With whole seconds they take 165, 144 and 40, and 200 at most.
The stored listing grows by 12 bytes for each key. A slice of over about 190,000 keys exceeds a segment, so a new leader repeats the slices from there on.
A gateway that adds over 1 ms to the end of every period confirmed no overlap, which [took another fix](margin_of_period_keeps_hold.md).

**Tests.** `TestContinuingReturnsExcuseNoOmittedRepeat` in `internal/protocol/partition` fails without the fix, and `TestWidenedOverlapExcusesNoOmittedRepeat` with its first version.
