# A drain of 2 million payouts once stood still (not reproduced at full size)

`K23`. Found by: the project's journal, which kept no logs of that run at `676382d`.

**Repeated** twice on real processes. Nodes, stub and generator shared six cores of a busy machine:

```sh
quorate bench --scenario outage --duration 10s --rate 8000 --max-lines 1 --members 20000 --providers 10000 --data-dir DIR
```

| Run | Payouts | Kills | Drain | Thousands left, about each minute |
|---|---|---|---|---|
| `19a0720`, `--nodes 3` | 2,033,037 | 24 | 334 s | 1,634; 1,265; 932; 552; 319 (read 30 s earlier); 0 |
| `f3c1964` with the fixes of K2, five nodes | 2,032,383 | 40 | 320 s | 1,583; 1,107; 676; 399; 55; 0 |

The backlog fell between any two sampled kills, each payout was applied once, and every check passed. Drains of 300,000 and 752,201 passed too.

The logs have no error. Their usual warnings in the five-node run, apart from unreachable peers, were:

```
529 WARN the apply loop is stalled; this replica declines leadership until it continues
 26 WARN the process stalls repeatedly; it declines leadership while its peers do not stall
```

Those fit the shortage of cores, as does the longest restart of 57 s, during which the backlog kept falling.

The cause of the original stall stays unknown. The journal suspected a stalled disk, and [such a stall](stuck_disk_stops_all_payouts.md) has been reproduced and fixed since.

Two other stalls with the same symptom have been fixed since: [congestion collapse](payouts_lag_after_cold_start.md), and a [hold that began again with each leader](leader_changes_restart_hold.md). Without that run's logs, neither is shown to be the cause.

A drain did [stall apply loops for seconds](../background-tail.md) while they wrote checkpoints. That kept the backlog falling, so it does not explain two minutes either.
