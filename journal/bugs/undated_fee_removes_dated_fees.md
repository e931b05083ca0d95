# An undated fee removes the dated ones (intended)

`undated_fee_removes_dated_fees`. **Found by** a model reviewer, from the journal.

**Why it is not changed.** Since before fees had dates, `set_fees` without one sets the fee of every service date, and the manual says so. If dated fees stayed, such a request would succeed and change no current claim's price.
It is also the only way to remove a wrong date. The accidental form, [an empty date](empty_effective_date_replaces_fees.md), is refused.

**Test.** `TestServiceDateSelectsTheFee` in `examples/claims`.
