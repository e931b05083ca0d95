# Checked expiry

## Problem

Model testers showed eleven ways in which [row expiry](row-expiry.md) deleted a live row, or let a payment repeat. Each reader had found more. They had four causes:

| Cause | Rule from protocol 5 |
|---|---|
| A deferred deletion named a key, and not a row | A dependent is deleted only under a mark that precedes its owner's deletion. A write removes the mark. |
| A missing handler counted as consent, and versions were compared by module | A floor names its tables. A row expires only in a named table whose handler the active version has. A version that has such a table without the handler does not run. |
| The module had to keep the rows of its payments | Each entity counts its unfinished payments by the earliest row time that they await. |
| The module had to remember which keys it had used | Only a key that ends with a date expires, and the runtime refuses a date below the floor. |

Protocol 4 cannot apply these rules, so leaders of this build propose no pass under it. `expiry/protocol4.go` only replays.

## Dependents

[A transaction](expiry-transactions.md) replaces the marks and rounds from protocol 6.

| Option | Why not |
|---|---|
| Defer only a row that exists | A command that has seen the owner's absence can overtake the message, on a route through a third partition. |
| Send a digest of the row | The owner's partition cannot read it. With a round trip, a new row with equal bytes, such as a marker, is still deleted. |
| A write time in each row | It costs every command, and earlier rows have none. |
| Delete the dependents first | A checked dependent may outlive its owner, and `claims` needs the member's row to go last. |
| A transaction | Locks on hot payees. |

A round takes three messages instead of one, and a second run of the handler. While a partition has marks, each write reads one more key.

The first design kept undeclared dependents. But a manifest does not show which tables a handler names, so nothing could bar a version that relies on their rows. Asking the earlier version's
handler proves nothing if it keeps the owner. So each such table now needs a handler, and its rows wait until it has one.

## Payments

| Option | Why not |
|---|---|
| Keep all rows of an entity with an unfinished intent | A busy payee always has one. |
| Pin the rows that the emitting run writes | A further row for each payment, and none for rows that it only reads, or for earlier intents. |
| Scan the outboxes at the start of each pass | A resend moves an intent behind the scan, and a dependent is deleted outside any pass. |
| Stop the partition at its oldest intent | One review would stop all expiry. |

The record has 16 times, and merges the nearest two. In `TestRowsOfAPayeeThatAlwaysAwaitsAPaymentExpire`, payments take 40 days, and rows are gone at most 10 days after theirs has finished.
Under a floor, each insertion and removal of an intent or tracked payment reads and writes that record. Without a floor it costs one comparison. Neither cost was timed.

A wrong guess: the owner's time suffices for a dependent. A kept appeal that is closed by the command that pays it is younger than its owner, so a mark takes the present time whenever its row is kept.
That still missed [a payment just before the owner's deletion](bugs/dependent_deleted_under_payment.md).

## Effect keys

A deleted key cannot be recognized, so the runtime must refuse a whole class that includes it.

| Option | Why not |
|---|---|
| Mix an epoch of the floor into the key | A repeated request then gets a new key, and is paid. |
| Keep 8 bytes of each key | The state grows for good, and each emit reads another row. |
| A new host call with the key's time | It changes the keys of deployed modules, which a resubmission after a loss depends on. |
| Accept Unix seconds as the key's time | A ten-digit provider ID looks the same. |

The keys of `claims` already end with a date, so none changes. Its corrections could be emitted after that date, and are now refused by the module. An artifact of an earlier SDK would fail there,
so `Manifest.has_dated_keys` tells them apart, and its keys stay.

## Deployments

A step names its version's tables, which would fail the commands of a partition that still runs the previous version. So a leader waits until its catalog shows the deployment complete.
A client's attempt that is still in flight then ends as a conflict, and is repeated under the new version.

## The simulator

Seeds from 13000000 combine these rules with rollbacks, timers, later payments and restores. Of three mutations in seeds 13000001 to 13000003, ignoring the awaited rows failed in all, and letting
an earlier version's timer run failed in one. A mark that survives a write failed in none, so only the tests in `internal/core` cover that.

`BenchmarkExpiry`, reduced to 2,000 claims a day for 64 days, stays level at 118,000 keys, against 408,000 without a retention. So the keys of `claims` still expire. The machine was too busy for its times.

Seed 13000017 found that an owner could stay for good. A step waits for a request's entry, so a polling query locked the owner just after each step, and its outcome followed the round on the channel.
A round now makes up to three further trips for its locked owners. `TestRoundOutlastsTheLockOfARequestThatFollowsItsStep` has the case.
