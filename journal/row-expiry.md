# Row expiry

## Problem

A claim left a row on its member, a row on its provider and an effect key: 110 B on every replica, for good. Each of the three is also a guard. The member's row
refuses a duplicate, the provider's row takes the bank's answer, and the key tells matching that a payment is not lost. Deleting them naively gives four wrong answers:

| Deleted | Wrong answer |
|---|---|
| The member's row | The same request is paid again. |
| Both rows and the key | A new claim with the old ID gets the old key. The bank replays the old answer, so the claim is settled unpaid. |
| The provider's row, before the answer | The callback books the payout as a reissue. |
| The key | Matching books an old payment as lost, and so as an overpayment that never happened. |

## The argument

This was written before the code. `F(p)` is the floor of a module on partition `p`. A claim's **time** is the end of the latest service date of any of its revisions.

1. **`F(p)` only rises**, and is part of the replicated state. A restore takes the rows and the floor from one consistent cut.
2. **A row is deleted on `p` only while its time is below `F(p)`.** The provider's row goes first. The member's row is its dependent, and the message that deletes it raises the receiver's floor to the sender's.
3. **A run sees at least the floor of every partition whose rows it reads**, as of those reads: an attempt carries the floors along its route, and each partition adopts them. So a run that misses a
   deleted row has a floor above that claim's time, and the same request is `filing_limit`, whichever provider it names. A run that finds the row answers `duplicate_claim`.
4. **No run ignores the floor.** The control group refuses to deploy, or roll back to, a version without an expiry declaration once one version has had it. The catalog can be lost in a cold start, and an attempt or a send can be pinned to an old version.
   So a partition with a floor also fails every run of such a version.
5. **A reused ID has another key.** Once there is a floor, the business key includes the first service date. An expired claim's date is below the floor, and a new claim's is not. A claim from before the floor has no date in its key at all.
   The key is still a function of the request, so a resubmission after a loss gets the same one.
6. **No answer misses its row.** The expiry handler keeps the provider's row while any revision's payout is pending or has failed without a reissue. An intent that is held, needs review, or whose callback has failed is pending for that row. The member's row follows
   the provider's, so it stays too. A locked entity is skipped, and no pass runs during a payment hold.
7. **Matching cannot miss a key.** A key expires by the time at which its intent finished, 5 minutes after the floor has passed that. Each partition records the latest such time that it has deleted. A listing that begins after that time has no payment
   with a deleted key. An earlier listing is refused. If the loss itself begins earlier, an unknown payment goes to the operator, and to no module.
8. **A clock erases nothing early.** The floor rises by no more than the monotonic time that leaders have logged, as the dedup floor does. Only an operator's command makes it jump, to the lesser of two readings: the operator's clock, and the log time.
9. **A row without a time is as young as it can be.** It has the log time at which its partition got a floor, after which no version writes such a row. A service date can be a day ahead of that, so the handler adds two days.
   The first release accepted any future date, so the member's row of such a claim is checked too, and stays until the floor has passed its year.

One case needs the module. Lost history may have expired a claim and paid a new one with its ID, while the kept history still has the old row. The lost payout must not be taken for the old one,
so a dated payout has `service_date` in its body. If the old claim has a pending payout as well, the handler refuses, and the operator decides.

## Options

| Option | Why not |
|---|---|
| A timer for each row | 12 million timers a day fill the send queue, and each firing is a command with a leaf. |
| An index by time | A fourth row for every claim, also in clusters that never expire one, and none for the rows of earlier releases. |
| A command that deletes both rows | About the cost of a second claim, with locks on the hot providers. |
| Each table expires by itself | The member's row would go while the payout is unfinished, and a reused ID would overwrite the provider's row. |
| Declared conditions instead of a handler | "Failed and not reissued" compares each element of a list with the provider's record. |
| The floor in a reference table | It gives step 3 for free, but it would rise by a module's timer and `ctx.Now`, which trust the clock. |
| The floor and the retention in the control group | Partitions need them in their own logs anyway, and the deployment rule follows from the manifests alone. |

The choice is a pass in key order, which asks a read-only handler about each row below the floor.
