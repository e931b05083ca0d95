# A lost payout stayed an overpayment for good

`lost_payout_stays_overpayment`. **Found by** a model, from the manual.

**How it showed.** A lost claim that nobody resubmitted before the filing limit left its payout in `overpayment_cents`, where no claim could recover it.

**Cause.** Nothing ended the reservation.

**Fix.** The payout was for a valid claim, so it moves to `payable_cents` once the floor has passed its bound. The provider's claims and `reissue_payouts` each check 16 lost IDs, in one pass for each day that the floor rises.
A timer would have had to repeat for as long as no retention is set. The ledger of a provider without either command keeps the amount as an overpayment until the next.

A claim whose ID was reused in lost history still needs a new ID. Its payout is an ordinary overpayment, which that claim recovers.

**Test.** `TestLostPayoutBecomesPayableOnceItsClaimCannotBeResubmitted` in `examples/claims`. `TestLostPayoutsDoNotSettleALaterClaimWithTheirID` expected the overpayment, and now expects it as payable.
