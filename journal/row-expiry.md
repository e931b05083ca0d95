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

[Checked expiry](checked-expiry.md) replaces steps 4 to 7 from protocol 5.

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
so a dated payout has `service_date` in its body. If the old claim has a pending payout as well, the two count as one claim.

The argument missed the module's rows of lost payouts, which name a claim by its ID alone. [A review](review-expiry-and-packs.md) found six wrong answers there, and added a bound on each such ID's service dates.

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

## Measurements

All are single runs on four cores of a busy machine, so compare the times only with each other.

`BenchmarkExpiry` applies 20,000 claims a day to one replica of 8 partitions, on a simulated calendar, with the real sandbox and storage. The retention is 16 days, with a pass every second day.

| Day | Claims | Without a retention: keys; table files | With it: keys; table files |
|---|---|---|---|
| 16 | 320,000 | 1,002,298; 75 MB | 982,298; 127 MB |
| 32 | 640,000 | 1,962,296; 187 MB | 982,315; 82 MB |
| 64 | 1,280,000 | 3,882,298; 378 MB | 982,315; 81 MB |
| 96 | 1,920,000 | 5,802,295; 589 MB | 982,317; 86 MB |
| 128 | 2,560,000 | 7,722,294; 797 MB | 982,312; 87 MB |

| One replica's CPU time for a claim | Without | With |
|---|---|---|
| Apply loop: the claim and its payout | 21.7 µs | 23.6 µs |
| Apply loop: eight passes, and the deletion | 0 | 27.0 µs |
| The whole process, with the generator, checkpoints and compactions, over all 128 days | 40 µs | 83 µs |

So expiring a claim costs a replica about as much as applying it: 0.6% of a core at 140 claims a second. Passes follow the age of the rows and not the present load, and a node's 200 steps a second bound them during a peak.
A node that takes over about 12,000 claims a second for a whole retention would fall behind.

In the first profile, 71% of a pass was the scan, of which two fifths ordered the row table's changed rows: a class that is scanned often is ordered whole. The handler was 7%. Reading each due row
a second time was 15%, and is gone. Four passes in a retention would halve the scan, and keep up to a quarter more rows instead of an eighth. At the average load the disk is worth more than that CPU time.

With passes running all the time and nothing to delete, three nodes at 3,000 claims a second used 442 and 460 µs a claim, against 406 and 418. The p99 was 23 and 35 ms, against 27 and 18.

## What the tests found

- The benchmark's state first grew by 45,000 keys in each retention. Its driver had left payouts unanswered, and their claims stayed, as they must.
- The simulator's rebate had the fields of a claim's payout, so matching could give neither to its module, and the hold never ended. That is a documented limit; the simulator now renames one field.
- Four mutations were tried in the simulator: no date in the key, a pending payout that does not keep its row, a floor that rises too fast, and no floor in attempts. The first three failed in all three seeds. The last passed until
  half of the seeds left one partition without members and without a retention, because the operator and the deletions had spread the floor soon enough.
- The alert's series existed only once a module had a floor, which the test of the alert rules refuses.

## Not built

- The three separate claims modules do not expire, because a dependent must belong to the module of its owner.
- `quorate check` does not set a retention: its checker reads every claim back.
