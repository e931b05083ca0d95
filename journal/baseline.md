# The baseline

Later versions are measured against commit `65dad41184af` (tag `baseline`). Its figures and their
method are in [Earlier measurements](earlier-measurements.md#payouts-queued). Nothing above the single components had been tuned.

## The estimate was wrong

The design estimated 195 µs of CPU a claim, three quarters of it in Wasm. The baseline uses 694 µs at
its highest rate within the latency limit, and the handler is a small part of that. One run each, on
an idle machine, a few commits earlier (8 partitions, 50,000 members, payouts queued):

| Offered | Cores used, of 12 | CPU a claim | p99 |
|---|---|---|---|
| 5,000/s | 9.4 | 1,913 µs | 12 ms |
| 15,000/s | 10.6 | 727 µs | 41 ms |
| 25,000/s | 11.2 | 463 µs | 234 ms |

Five times the load takes a fifth more CPU. The leader proposes whatever waits as soon as fewer than
three entries are in flight, so entries stay small until the cores are full, and each entry pays for
Raft messages, socket writes, syncs and goroutine wake-ups on five nodes. The estimate had no term for that.

A profile of one node at 18,000/s, on a busy machine, gave: apply 34% (host calls of the handler 14%),
compiled Wasm 16%, system calls 18%, Pebble flushes and compactions 11%.

## Untried, in the order that these figures suggest

1. Fewer, larger entries under load: one or two proposals in flight, and fewer wake-ups for each.
2. `GOMAXPROCS` of each node's share, since five nodes each schedule on all 12 cores.
3. Entry bodies and leaves out of Pebble, in append-only files.
4. A latency search with longer trials: one 5 s trial that fails ends the search, and the three runs of
   the first row gave 10,166 to 16,518 claims/s.
