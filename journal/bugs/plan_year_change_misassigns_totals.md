# A change of coverage charged the deductible twice

`plan_year_change_misassigns_totals` and `plan_year_change_charges_deductible_twice`. **Found by** two model testers, on real processes.

**How it showed.** An `update_member` without `plan_year_start_month` moved a July plan's totals into another year.

**Cause.** An omitted month meant January. Totals have no service dates, so those that straddled the new plan years were assigned by a guess.

**Fix.** `update_member` and `renew_member` keep an omitted month. A change is rejected unless all months in which an accumulator may have been charged stay in one plan year. An accumulator remembers that its coverage was shortened.
Totals by month would allow more changes, but every claim would pay for them, and stored totals lack them.

**Cost.** Some changes now need a renewal instead. The reference model has the same rule.

**Test.** `TestOmittedStartMonthChangesNothing` and `TestStartMonthThatWouldSplitTotalsIsRejected` in `examples/claims`.
