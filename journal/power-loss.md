# Power loss on real disks

SIGKILL keeps the page cache, so the end-to-end tests cannot tell whether a receipt waits for fsync.
This experiment used virtual machines whose power loss drops every write that was not synced.

## Method

Two machines of 4 cores each ran their own `quorate dev` (five nodes, 8 partitions) and
`quorate submit --with-ids --file` with claims, about 22% of them across partitions. The power was cut
about 3 s into the load, for all five nodes at once, twice on each machine. The receipts were kept on
a disk that survived. After each cut, `dev` resumed the directory and the acknowledged lines were
submitted again.

## Result

| Machine, cut | Receipts before the cut | Identical afterwards | Claims found on members | Claims in ledgers | Serving again after |
|---|---|---|---|---|---|
| 1, first | 7,280 | 7,280 | 7,475 | 7,475 | 2.0 s |
| 1, second | 15,096 | 15,096 | 22,794 | 22,794 | 3.3 s |
| 2, first | 11,388 | 11,388 | 11,616 | 11,616 | 2.7 s |
| 2, second | 11,908 | 11,908 | 23,734 | 23,734 | 3.3 s |

Claim counts accumulate over both cuts and include commands that committed without a receipt. No node
reported corruption, and every ledger ended with all its payouts settled.

## What it did not show

The gateway stub shared the machine and does not sync its call log, so it lost its own record of the
payments before each cut. "Paid once" could therefore not be checked here; that needs the stub on a
machine that stays up. The experiment was also not repeated with fsync removed, so the lost call log
is the only evidence that the cut really dropped unsynced writes.
