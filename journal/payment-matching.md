# Payment matching after a loss of history

## The problem

A module pays a provider's claims in one nightly transfer, keyed by the run's date. The bank pays $80, the cluster is
lost before that entry is archived, and after the restore the next run pays the same claims under a new key: $160.
Reconciliation looked up only keys that were emitted again. The runtime cannot know what two keys have in common, so
the bank must be asked what it paid, and the module what that means.

## Decisions

These were settled by reasoning about failures; the rejected options were not built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where matching runs | In the running cluster, after the cold start | In `backup restore`: it misses old disks and forced recoveries, and calls of the lost cluster may still be in flight |
| Which cold starts hold | All, if the gateway can list; otherwise only restores and forced recoveries | All: a power loss would need an operator. Only known losses: no node can tell an old disk from a current one, but the bank's listing can. |
| How a key is recognised | A scan of the key rows that entities already keep | An index by key: a write for every payout, and absent from existing data and backups. The audit leaves: they are pruned once archived. |
| Where the hold is stored | Derived from the epoch, the last released epoch and the config | A flag written by the restore: state that no log entry explains, and a replay would differ |
| How the module is told | A hidden handler that the partition runs, with a record of the run in the same entry | A command from the matcher: its ID would have to be stored first to run once, and a client could forge it |
| Who must agree | The module, or else the operator. The operator is alerted until each payment is acknowledged. | Always the operator: a module with one key for each claim would wait for nothing |

## What the first design missed

- **Holding is not enough.** A timer that is overdue fires as soon as the restored cluster starts, so the second
  transfer is already in the outbox when the module learns of the first. Releasing it pays $160 again. The handler's
  result therefore decides about the held intents, and its zero value declines them. That is truthful only for an
  intent that is younger than the loss and absent from the listing, so no other is declined.
- **A resubmission can race with the handler.** If the same key is emitted while a delivery's answer is lost, the module
  would book the payment twice. The module is therefore always asked first, and the delivery's record answers a repeat.
- **A first-release backup has no protocol-2 state at its cold start.** The period therefore comes from
  `reconcile_since`, which protocol 1 already kept, and `end-reconciliation` is refused during a hold so that it survives
  a second restore.

## Costs

With `list_url`, payouts wait one `request_timeout` and a scan of all rows after every cold start, even a harmless one.
The scan has not been timed on a large state. If it matters, the effect results of the local ledger could answer first.
