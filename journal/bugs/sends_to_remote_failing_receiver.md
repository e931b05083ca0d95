# contracts/sends_to_remote_failing_receiver

**Found by** an independent model tester. Commands got receipts for 3,200 MiB of sends whose receiver failed on another, live partition, although the limit is 1 GiB.

**Cause.** The rest of [sends_to_dead_partition](sends_to_dead_partition.md): a send stopped counting on its sender once its home had queued it, and the home's limit stopped only its own commands.

**Fix** (protocol 3, `internal/core/send_backlog.go`). A home that receives a send beyond a module's limit reports that to the forwarding partition, and reports each later change.
That partition applies the same limit. Returning the sends instead would carry the whole excess back and forth.

**Cost.** The module's commands that [send to that home](full_home_refuses_unrelated_sends.md) are refused on those partitions until the home drains. If the home is down, that lasts until it returns.

**Test.** `TestFullShareOfAHomeLimitsThePartitionsThatForwardToIt` in `internal/core` fails without the fix. The script passes: refusals last from 1,578 MiB, since what a sender
has accepted before the report, up to its own limit, still reaches the home.
