# A drain of 2 million payouts once stood still (not reproduced)

`K23`. Found by: the project's journal, which kept no logs of that run.

**Tried** once on real processes, scaled down: three nodes with one core each, 8 partitions and 300,000 queued payouts. The stub accepted 2,500 calls a second, took 200 ms and dropped 10% of its replies.
The nodes were killed in turn, 22 times. The backlog fell by at least 8,000 between any two kills, and was empty after 151 s. Each payout was paid once.

That does not refute a rare stall at the full size. The journal suspected a stalled disk, and [such a stall](stuck_disk_stops_all_payouts.md) has been reproduced and fixed, but nothing shows that it was the cause.
