# Due payments were in memory beyond any budget

`due_payments_exhaust_memory`. **Found by** a model tester, on real processes.

**How it showed.** A reboot made 1,000 accepted payments of 2.3 MB due on four partitions, while the bank's look-ups answered 503. The node reached 2,673 and 2,489 MiB in two runs, and 780 MiB without the reboot.

**Cause.** The poller encoded the body of each due payment as it loaded it, at least 256 for each partition. [The windows' budget](gateway_outage_exhausts_memory.md) did not cover those.

**Fix.** A body is encoded just before its look-up. The polls after an event, and the others, each have as many bytes as a window's guarantee, and one more body. The node then reached 532 MiB.

| Option | Why not |
|---|---|
| Charge the window | During an outage of look-ups, one large body would keep all intents out. |
| Encode after the permit | The permits beyond the limit would spend the gateway's rate on no call. |

**Cost.** Each look-up reads its payment a second time. A partition has at most four look-ups of each kind in flight if their bodies have 256 KiB.

**Test.** `TestDuePaymentsHoldFewBodies` in `internal/protocol/executor`.
