# Review of row expiry, packs and the manual hold

An independent tester read the code behind each promise, and then combined the mechanisms on real processes: three nodes on one machine, directories as archive locations, and the gateway stub.

## Found

The runtime's part of [expiry](row-expiry.md) held. The claims module's rows of lost payouts did not: they name a claim by its ID alone, which now recurs.

| Sequence | Wrong answer |
|---|---|
| Lost history pays a claim, expires it, and pays another with its ID. | The second row replaced the first. The resubmitted claim was offset against the wrong amount, and `reissue_payouts` paid the difference again. |
| A lost claim is resubmitted with the earlier date of its last replacement, and expires. The original request is repeated. | It was a new claim with the paid key, so the ledger booked a payment that moved no money. |
| A lost claim is never resubmitted. A year later its ID is reused. | The new claim was settled from the old payout, unpaid. |
| A claim is settled, and replaced with a later date. A lost payout has its ID and a date between the two. | It was `accepted` and never booked. |
| Of two lost claims with one ID, the later is resubmitted during the hold. | Its applied payout was taken for the earlier one's, so the difference failed and was reissued. |
| The earlier one is pending, and the later one is lost. | The handler refused with `ambiguous_claim`. No command could book the payment, so after the acknowledgement a replacement paid it again. |

One rule fixes the first three (`payout/lost_expiry.go`): an ID with a lost payout is one claim until the floor has passed every date that its lost requests can have, and is new afterwards. A second fixes the others: a payout
that the bank has applied accounts only for a lost payout with its own key. Rows keyed by date were rejected, since a resubmission may have the date of any replacement, and one that paid nothing leaves no trace. The cost is that
such a claim stays for a whole retention after the restore.

The last two came from 30,000 random histories in `sdktest`, each cut, booked and resubmitted in order or shuffled. In 55 the ledger differed from the bank, and in none after the fix.

A second reader found a seventh. Of two lost claims with one ID, one is resubmitted between the two lost-payment handlers, and is settled from the other's payout. Its own lost payout then looked
booked, so the other claim was paid again. `lostRequests.OffsetKey` now tells such a claim from one that the bank has settled.

A third reader kept the random histories as a test, `TestLedgerEqualsTheBankAfterAnyLostHistoryOfOneClaimID`. It adds requests between two lost-payment handlers, letter case, declines, reversals and reissues,
and checks that no reservation is stuck. Of 20,000 histories, 245 failed, in three ways:

| Sequence | Wrong answer |
|---|---|
| The stored claim has a lost payout, and so stays. Another lost claim has its ID. | That payout was reserved for a claim that remained a duplicate. Under a new ID, as the manual advised, it was paid again. |
| A lost claim is resubmitted with an earlier date, between the handlers of its original and of its correction. | The correction was reserved for a supposed new claim, and `reissue_payouts` paid it again. |
| A correction is pending and paid. A lost claim has its ID in another letter case, and the same revision. | The applied correction was not booked. |

Nothing is now reserved for a claim whose ID another stored claim has. An ordinary overpayment is always safe: whichever claim recovers it, the provider gets the right total. Deciding which of the two claims
will be resubmitted was the cause of most of the ten cases. One more apparent failure, an expiry between two handlers, cannot happen, since no row expires during a hold.

`effects match` took the first page of a longer listing, which the node kept while it waited for the others. If the manual hold had been compared before, the command printed "Matched the statement",
and the release ignored every payment in the file. The client now refuses a `next_cursor` at any size.

Two commands failed without a loss. `audit replay` reported a gap for the seconds in which the newest backup is ahead of the archive (2 of 18 runs), and now prefers an older backup.
`archive rekey` stops if `archive pack` deletes a segment that it has listed (4 of 78 runs), and advised a repair. It now says to run it again. Skipping the segment would hide a pack under an old key.

## Held

| Run | Result |
|---|---|
| 100,000 claims, three locations, and expiry. For 100 s two packers ran beside `rekey` with new keys, `repair`, incremental backups, rehearsals, replays from those backups, and proofs. A restore beside both packers followed. | Every proof succeeded, and the ledgers equalled the bank's payments. All 3,000 repeated claims were `filing_limit`, and their reused IDs were paid once. |
| Claims of `9722a29`, a rolling upgrade, a rollback of the binary, and a second upgrade | Both binaries refuse the rollback to the released module. Its claims are `filing_limit` under a floor. |
| `--until` before the floor rose, with 40 reused IDs and 60 lost payouts; resubmission; a cold start; a replay | The ledgers equalled the bank's payments after each step. |
| 64 partitions at 60 claims a second, all nodes killed, packed, restored | The restore kept 2,123 of 2,660 claims, among them all 2,121 paid ones. The others were paid once after their resubmission. In a second run, a further restore with `--until` had 870 lost payments, and paid none again. |
| A retention of 20 s, until 100 effect keys had expired; a cold start; a restore that lost 20 payouts | The cold start found no lost payment, and the restore exactly those 20. A statement that began before those keys was refused. |
| A manual hold of two gateways. One is removed from two configs, then from all; a cold start. The other is released each time. | No gateway was called until both were configured and released. `effects release --gateway` printed that payments resume, and now names the other hold. |

Not run: an object store, a wrong clock on real processes, and the deletion of rows of `9722a29` there.
