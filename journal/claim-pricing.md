# Pricing claims by their service date

## Problem

The claims module selected a plan and fees by the time of submission, and counted totals by calendar year. A December claim that arrived after a
renewal paid 0 cents instead of 9,200. A July plan year charged its deductible twice, a line could not state units, and a correction was a duplicate.
The constraints were that stored rows keep working, and that an ordinary claim costs no more.

## Coverage periods

| Option | Cost | Result |
|---|---|---|
| A table of periods | One more row for every claim (10,000 of 128,000 fuel), or a second attempt for each late claim | Not built |
| Earlier periods in the member's row | None until the first renewal, then about 40 bytes for each | Chosen |

An overlapping renewal is rejected, not truncated: a mistyped year would silently reprice a past period. An `update_member` that spans several
periods is rejected for the same reason. It is what a client sends that still renews by moving `coverage_end`.

## A changed start month

No released row has a service date, so totals cannot be split exactly.

- Totals by month would be exact for new data, but enlarge the row that every claim writes.
- Refusing the change would leave every stored July member with two deductibles.
- Keying totals by the starting year alone gives January 2020 and July 2020 one key, and counts February 2021 of a July member in the next plan year.

Chosen: an accumulator has a permanent key, which the claim stores for its reversal, and separately the plan year in which it counts. That is exact when the
covered months of the old year lie in one new plan year. Otherwise the totals keep their starting year, and replacing the claims makes them exact.

## Fees

All dates of a code are in its one row, so a line still costs one read. A row for each date would need a scan, which bypasses the reference index.
An undated fee removes the dated ones: the released manual promises that later claims use it, and it is the way to delete a wrong date.
A dated fee keeps later dates, so that schedules can be loaded in any order.

## Zero units

The binary form omits zero values, so the handler cannot tell `"units": 0` from an absent field, and would pay one unit. A default that the encoder fills in
would change the hash of retried requests, and a released node would ignore it. The tag option `nonzero` refuses the 0 in the conversion from JSON, before
anything is logged. A released node ignores the option, and still reads 0 as absent.

With units, one claim could reach 10^16 cents, and about 900 such claims would fill a ledger. A bound of 10^12 cents [rejected valid claims](bugs/valid_claim_exceeds_cap.md), so only an overflow is rejected.

## Lost corrections

Matching by key, as for revision 0, fails. If 100 → 150 → 180 loses the payouts of 50 and 30, a resubmitted 180 is revision 1 with 80 cents: its key offsets 50, and
30 would be paid again. So the lost corrections of a claim form one reservation, and later revisions skip their numbers.

The subject `member_id, claim_id` would block every later correction of a claim with a lost payout. With `revision` alone added, a replacement that was resubmitted
before the booking could be sent under a key that is not lost (100 → 80 → 130 paid revision 2, and is resubmitted as revision 1). The handler therefore returns the wide subject only if
another revision is pending. That also matches a payout that was pending at the cut, which costs a review and no money.

One case has no subject: the whole claim is lost, its revision 0 paid nothing, and it is resubmitted with another provider before `record_lost_claim` has run.

Wrong guess: that revision 0 needed no change. One of 1,000 random histories resubmitted a claim for less than its lost payout, and raised it while that intent awaited review.
The increase was paid although the reserved payout covered it. `recoverLostSurplus` fixes that; 30,000 histories then passed.

## Cost

Fuel in the sandbox, for claims with sample fees. Both versions read 4 rows and write 4, with identical keys and bytes: 120 for one line, and a payload of 45.

| Handler | Release 9722a29 | Now |
|---|---|---|
| `submit_claim`, 1 line | 128,563 | 127,955 |
| `submit_claim`, 5 lines | 136,383 | 135,627 |
| `submit_claim`, 10 lines | 146,141 | 145,200 |
| `record_payout_result` | 54,293 | 54,030 |

The first version cost about 780 more for a claim, 260 more for each line, and 910 more for the callback. These changes removed that:

| Change | Gain |
|---|---|
| No character check of a code that has a fee and no modifier | 290 for each line |
| Comparing the service date as a day number, without `time.Time.Date` | 860 |
| Moving the lost-payment paths into their own functions | 230 for a claim, 1,170 for the callback |

## Checks

The benchmark's model restates the rules with other data structures: a list of fee requests, and plan years as lists of days. It shares no code with the module,
but has the same author, so it cannot find a misread contract. 150 seeds of 120 commands agree with one module and with three.
