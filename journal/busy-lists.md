# Lists over busy rows do not starve

A list of intents or failed sends is repeated when a replica that has passed its entry reads other values (`internal/protocol/partition/read_check.go`). Unlike a query, it cannot go through the log,
so a model that read the code suspected that a busy outbox would repeat it until its timeout.

On three real processes with one partition, `quorate effects list --pending --limit 1000 --timeout 2s` ran in a loop beside `quorate bench`, with payouts delivered:

| Offered load | Lists answered | Slowest command |
|---|---|---|
| 4,000 claims a second | 40 of 40 | 0.46 s |
| 30,000 a second, about three times the capacity, with `GOMAXPROCS=1` on the nodes | 20 of 20 | 0.63 s |

Nothing was changed. Five replicas, slow links and lists of failed sends were not measured, and the number of repetitions has no bound but the timeout.
