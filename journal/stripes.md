# Striped entities

**This is a design.** Only its [model](../models/README.md#striped-entities) is in the tree. [A prototype](#the-prototype) has run its routing, its keys and its totals on real nodes.

## Problem

Every claim of a provider changes one row, on one apply loop. One provider therefore ends at 14,000 to 20,000 claims a second, whatever the cluster's size. The target is 40,000 of 100,000, with no declaration by an operator.
An earlier prototype, with eight fixed stripes for every provider, took 60,000 on one node. It changed the effect keys, and had no replacement, reissue, lost payout, expiry or switch.

## Terms

| Term | Meaning | In `claims` |
|---|---|---|
| Owner | An entity of a type that allows stripes | The provider |
| Anchor | The home of a command that may use a stripe | The member |
| Stripe | An entity with the owner's type and tables, in the anchor's [unit](placement-unit.md). It needs no creation. | The provider's ledger and claims for that unit |
| Shared fields | The fields of one record of the owner that a run on a stripe needs | `bank_account` |
| Copy | A partition's stored value of an owner's shared fields | |

## The design in five rules

1. **An owner is striped on a partition exactly while that has its copy.** The owner's partition grants and revokes copies over the channels.
2. **A stripe is used only by a local run on the home.** If that run needs anything else, the command begins an ordinary attempt with the owner as its decider.
3. **A shared field changes only while no copy exists.** Meanwhile claims take today's route, so none waits.
4. **No row ever moves.** The anchor's row says whether a claim is on the owner or on the stripe.
5. **A total is one scan of all stripes at one cut.**

The runtime thus has no striped transaction, and no state in which a home and an owner can disagree about a result.

## The SDK

```go
var Stripes = sdk.NewStripes(Providers, "bank_account", "accepts_stripes") // Once for an entity type.

sdk.Command("submit_claim", SubmitClaim, memberWithNewClaim, Stripes.Declare("{provider_id}", Providers.Declare()))

account, found := Stripes.GetShared(ctx, providerID) // Only the shared fields, from the copy or from the owner.
claim.IsStriped = Stripes.IsSelected(ctx) && account.AcceptsStripes
ledgerID := providerID
if claim.IsStriped {
	ledgerID = Stripes.GetStripeID(ctx, providerID)
}
Payouts.Emit(ctx, ledgerID, sdk.EffectKey(memberID, claimID), payout)
```

| Name | Use |
|---|---|
| `Stripes.Declare` | The last declaration of a command whose home is another entity. Its rows are hints for the owner or the stripe. |
| `IsSelected` | Whether this run has the stripe plan. It is for new rows only; an existing row's location is in the anchor. |
| `GetStripeID` | The one stripe that the run may access, under either plan |
| `Stripes.DeclareStripe("{stripe_id}")` | The home of a hidden command, for timers and sends. The ID must be that of a unit's stripe. |
| `sdk.GetOwnerID(entityID)` | For callbacks, expiry handlers, visits and index entries, which get a stripe's real ID |
| `Stripes.ListRecords`, `sdk.ScanStripes(table, cursor)` | In a query whose last declared entity is the owner |
| `Effect.LostStripePaymentHandler` | See [lost payouts](#lost-payouts) |

A byte of the run's input says whether the stripe is selected, and whether a query's owner has ever been striped. The host writes it only if it is not 0, like the expiry floor.
An ordinary provider thus makes no further host call, and the module still runs on protocol 5. The other answers are rows of the reserved tables `_stripe` and `_shared`, and pages of the reserved index `_stripes`, so no import is added.

`sdktest` gets `SetStriped`. It keeps one set of effect keys for an owner and its stripes, and panics at a repeat across them.

## Routing

`ResolveActiveCall` selects the **stripe plan** if the handler has `Stripes.Declare`, the partition has the copy, and all other declared entities are local. It replaces the last declared entity.
That costs one store read for such a command, and none while `Metadata.stripe_copy_count` is 0. Queries, sends and visits always have the **owner plan**, which is today's. Clients route by the home, so they do not change.

| Case | Result |
|---|---|
| The run accesses the owner, as for an old claim, or misses a row | It is discarded, with its missing read. The home repeats the command under the owner plan. |
| A run under the owner plan accesses the stripe | An ordinary discovered read. The stripe is locked until the outcome. |
| An attempt is in flight at a grant | It ends on the owner, which never refuses a claim. |
| A partition has not got the grant, or has got the revocation | It uses the owner plan. |
| A partition has not got the revocation | Its copy is still current, by rule 3. |
| A retry after a switch | Dedup is on the home, and precedes the plan. |
| The stripe is locked | The home's queue for that lock, as for any local entity |

The first row matters. Discovering the owner would lock it across a hop: 16 reversals a second at a round trip of 60 ms, where 2% of 40,000 are 800.
A local owner ends the stripe plan too, so that no result depends on placement. Under the owner plan, the stripe has the limit of 64 undeclared reads; `claims` therefore runs a stripe's pass over lost IDs only under the stripe plan.

A copy changes only in a channel item, a `StripeStep`, or at the end of an entry. It is therefore constant for the commands that are planned together, and for their workers.

## Grants and the bank account

The owner's partition stores a `StripingState` from the first grant on, for good. Its phases are `GRANTED`, `REVOKING` and `REVOKED`.

1. A grant needs an unlocked owner that has the record, an active version that declares the stripes, and no overdue channel. It sends the shared fields to every partition. Nothing acknowledges it.
2. `Put` or `Delete` of that record compares the shared fields, by the numbers in the `StripingState`, so it covers every version. If they differ and the phase is not `REVOKED`, the run ends as a conflict.
3. At the end of that entry, the partition sends the revocation. Each peer deletes its copy, and acknowledges.
4. The leader proposes the command again, as after any remote lock. It commits once all have acknowledged.
5. The leader grants again 500 ms after the last acknowledgement, or after the last such write.

**`update_provider` is linearizable**, at its entry: every run before it has read the old value, and every later one reads the new value from the owner or from a later copy.
It takes one more round trip between leaders. Like `set_fees`, it cannot commit while a partition is down; no linearizable design without clocks can.
So no revocation for a write begins while a channel is overdue. One that is 1 s old is abandoned by a new grant, even then, and its late acknowledgements are ignored by their generation.

Striping must not change which runs are valid. So for every owner, only a run whose last declared entity it is may change a shared field, and a manifest is refused if a declared update assigns one or the record expires.
A partition ends the attempt of a version without the declaration that would lock a granted owner.

The providers' rows need no migration. `accepts_stripes` is set by a claim on an owner with less than 2^61 cents issued, which then has a limit of 2^62. A claim that would take a stripe above 2^48 goes to the owner. No sum of 8,000 stripes can overflow.

## Detection and the operator's switch

| Setting | Grant | Revocation |
|---|---|---|
| `auto`, the default | The owner's commands keep a tenth of a core busy: `BusyShare` times its share of the partition's commands in `Meter.DescribeLoad`. That is about 3,000 claims a second. | Its stripes have had under 100 commands a second for 10 minutes. |
| `on` | Always | Only for a write |
| `off` | Never | At once |

`quorate stripes set TYPE[:ID] auto|on|off` is an audited operation of the role `admin`. A type's setting goes to every partition, and an entity's setting precedes it. `quorate bench --stripes off` uses it, for comparisons of cost.
`quorate stripes list` and `partition list` show the phases. A partition has at most 16 granted owners, with 1 KiB of shared fields each. A restore may lose a setting, which changes no answer.

The detector sees only the owner's partition, which is idle after a grant. So each leader counts the runs on each copy in memory, and logs a non-zero count once a minute, which its partition forwards.
Turning stripes off is only a revocation. The stripes keep their rows, and their debts return to the owner.

**Stripes do not help a provider whose members share its partition.** That is 92% of the standard workload. Its hottest region, at 23,750 claims a second, must also be split by buckets; the stripes then keep its claims local.

## Effect keys

`Emit` hashes the owner's name, so a key is the same on the owner and on every stripe, and the same as in every release. The row that remembers the key stays on the emitting entity, with its intent.

**A stripe cannot see that the owner has emitted a key, and the reverse.** Three rules replace that check:

1. On a stripe, the runtime refuses a business key that does not begin with `sdk.EffectKey(anchorID)`. A key then has only two possible entities. So that no result depends on the plan, this holds for every emission of a handler with `Stripes.Declare`.
2. The anchor's row refuses the duplicate. In `claims` that is `duplicate_claim`, whose row every release has written. The command has the member under both plans, so no switch can race with it.
3. That row has the location, so all revisions of a claim emit on one entity, whose own check covers them.

Once the member's row has expired, a new claim's key has a later date, and the runtime refuses the old date on any entity. After a restore to before the switch, the history has neither row; the resubmitted claim gets the paid key.

Rule 2 is the module's duty, and the manual must say so. `sdktest` and the simulator check it, and the gateway's memory of the key is the last defence.

## Totals and lists

A scan of stripes is a new kind of `IndexScan`, with the cut, the merge, the cursors and the limits of [an index](../docs/modules/indexes.md#consistency). It has no entries.
Each partition reads the table in the owner's stripe of each of its units, in the order of the stripes' IDs. It waits only for the locks of those stripes. The cursor key must exist without an index too.

`get_ledger` adds the owner's record and `ListRecords`. That returns nothing, without a scan, if the owner has no `StripingState`; the first grant writes that before any stripe can have a row. An ordinary provider's read stays local.
A strong total has every receipt, since the cut does. A session's token covers the grant, because a partition's positions include those of its messages' senders.
512 stripes are one page, and all 1,536 of a cluster with hashed IDs are two. A cluster with over 8,000 units grants nothing.

`list_claims` returns the owner's rows, and then those of `ScanStripes`. A cursor of the second part has a prefix that no row key has. A member's claims can be in both parts.

Two costs remain for a provider that has ever been striped. These queries need every partition. They also count as a scan toward a tenant's rate.

## Overpayments, failures and reissues

These belong to `examples/claims`, and need only sends and timers. No step locks a stripe across a hop.

A reversal or a decrease adds to the overpayment of the claim's own entity, and that entity's next claims recover it.
Any run that changes a stripe sets its timer to 10 s ahead, unless the stored due time is still ahead. The timer's command sends a **report** to the owner, and sets the timer again while the stripe has a debt or a decline that no reissue has covered (then hourly).

| Message | Has | The receiver |
|---|---|---|
| Report | The stripe's cumulative sent debt and declined cents, its number, and whether the stripe is **busy**: it has had a claim since the last. An idle one first sends all its recoverable debt. | Adds the differences to its overpayment and to its failed payouts |
| Answer | The cumulative debt that the owner has sent to this stripe, and the last report that a reissue has covered. A busy stripe gets all that the owner's own claims could recover. | Adds the difference to its overpayment |

The counters are cumulative, so order does not matter, and the next report repairs one that was discarded or is held for a revoked token. The owner keeps them in one row for each stripe. 512 active stripes send 51 reports a second.

**The bound.** A debt leaves an idle stripe within 20 s, and a stripe with a claim reports within 10 s. That is 30 s and three deliveries, of the promised 60.
If an operator forces stripes on a provider so cold that none has two claims in 20 s, a debt can circulate for longer. It is never lost.

**The totals.** Each entity keeps `issued − (overpayment + sent − received) = payable`, and `get_ledger` adds the terms in parentheses. A transfer changes none of them, so a debt in transit is counted once.

**A decline is pending until the owner has booked it.** A stripe has no failed total. Its callback marks the row with the next report's number, and brings the timer forward to 1 s; that report also sends the stripe's debt.
The owner adds the amount to its issued and failed totals, and `get_ledger` subtracts the imported part from the issued sum. A client cannot tell this from a slower bank.

`reissue_payouts` thus stays a local command with one sequence of keys, and covers every failure that any read has shown. `list_claims` derives `pending`, `failed` and `reissued` from the row's number and the owner's row of its stripe.
The reversal or replacement of a claim with a declined payout accesses the owner and applies a report inline, so a reissue nets it exactly.

One behavior differs from an ordinary provider's. A reissue does not net the debt of *another* claim that is still on a stripe. It pays the failed amount, and later claims recover the debt.

## Lost payouts

The handler of a lost payout needs the claim's row, and its reservation must be where the claim will be resubmitted. Booking it on the owner alone counts a payment twice (`WITHOUT_STRIPE_DELIVERY`). The delivery gets a first stage:

1. Matching delivers to `LostStripePaymentHandler` on the anchor's partition, which declares the member and `Stripes.Declare`. It may access only the anchor and the stripe, and waits for their locks.
2. That **pins** the caseless claim ID and provider in a row of the member: to the existing pin, else to the stored claim's location, else to what `IsSelected` says. `submit_claim` reads pins only if the member's summary has lost claims.
3. If the pin is the stripe, the handler books the payment there with today's code, and `CheckDelivery` reads the stripe's keys. Otherwise it returns `IsForOwner`, and today's delivery follows. A reissue has no member, and skips the first stage.

`record_lost_claim` is unchanged, and `release_lost_claim` gets the location from the pin. Matching's scans of keys and intents already cover every entity.

**`possibly_replaced` must cover all of an owner's stripes.** Lost history may have declined a stripe's payout and reissued it on the owner. Today's mark covers only the handler's entity, so the stripe's intent would be offered for `resend`, and paid twice.
Before the release, matching logs `IntentMarkList.replaced_owners` on every partition, and `MayBeReplaced` looks an intent up by its owner. This is by reading, and is not modelled.

## Everything else

| Subject | Rule |
|---|---|
| Claims from before the striping | Their member's row lacks `is_striped`, so they are on the owner. Their reversals cross partitions, as today. |
| Replacements | Use the stored location, and `InheritIdentity` copies it. Every function of `payout` takes the ledger's ID beside the provider's. |
| Expiry | A stripe's row is the owner of its member's row, in one partition. The handler uses `GetOwnerID`, and keeps a declined row until an answer has covered it. `orphan_search` skips striped claims. A stripe's record never expires. |
| Tenants | `RequireTenant` reads the request, so it does not change. Reports and answers carry `provider_id`. A scan reaches only the stripes of the query's declared owner. No client can name a stripe, since its ID is invalid. |
| The feed and exports | `entity_id` is the stripe's, so that a copy's keys stay unique. A change, an effect and an exported row gain `owner_id`. **A consumer must add the ledgers by it**, which is an upgrade step. |
| Log of reads, `effects list`, the console | Name the owner |
| Audit and replay | Copies are replicated state, so a replay selects the same plan. No leaf changes. A striped claim has one leaf instead of two. |
| Restore, cold start | A consistent cut has a copy only with its grant, and an acknowledgement only with its revocation. A partition that has lost either fails the comparison of its channels before it serves. |
| Splits | Stripes move with their units. Copies are mirrored, and a `StripingState` moves with its owner. The barrier waits until no owner is `REVOKING`, and no grant or revocation begins during it. Each child then has the copies, and gets later revocations. Spares get none. |
| Deployments and rollbacks | `stripes TYPE` and each shared field are permanent names that no later version may lack, since it would report wrong totals. A version with more shared fields ignores a copy that lacks one, and its leader revokes that. `claims` also requires `is_striped`, for a control leader of protocol 5. |
| The three separate modules | Are not striped. A declared call cannot be the striped entity. |

## Invariants

1. While any partition has a copy, it equals the owner's shared fields, and the phase is not `REVOKED`.
2. No attempt has the stripe plan.
3. A stripe has a row only if its owner has a `StripingState`, and is on its anchors' partition under every table.
4. An effect's key does not depend on the plan, and is on at most one entity.
5. All rows of one claim, its lost payouts included, are on the entity that its member names.
6. Each entity keeps its ledger's equation, and at every cut the sum of sent debts is at least that of received ones.
7. A module without `NewStripes`, and any entry below protocol 6, behaves as before.

## Protocol 6

One rule, `version.StripedEntities`, in `rules_stripes.go`. The prototype uses other fields for the manifest and the item.

| Where | Addition |
|---|---|
| `Manifest` | `repeated StripeDeclaration stripes {entity_type, record, shared_fields}`, with the greatest field number |
| `EntityDeclaration`; `Effect` | `stripe_use`: none, owner or stripe, stripe only; `lost_stripe_payment_handler` |
| `ChannelMessage` | `StripeMessage {owner, generation}`, with one of `grant {field_numbers, shared_fields}`, `revocation`, `acknowledgement`, `run_count` |
| `Item` | `StripeStep {owner}`, with one of `grant`, `revoke`, `run_count` |
| `EffectOperation` | `EFFECT_ACTION_SET_STRIPES` |
| `Metadata` | `stripe_copy_count` (inherited by a child), `stripe_owner_count` (derived) |
| `IndexScan` | `stripe_owner`, `stripe_table` |
| Matching | `LostPaymentDelivery.is_for_stripe`, `LostPaymentResult.is_for_owner`, `IntentMarkList.replaced_owners` |

| Key | Value | At a split |
|---|---|---|
| `S`, `c`, owner | The copy | Mirrored |
| `S`, `o`, owner | `StripingState {phase, generation, awaited_peer_count, record, field_numbers, times, run_count}` | Moved |
| `S`, `s`, type or owner | The setting | Mirrored for a type, moved for an owner |
| `V`, with a suffix for the first stage | Its result | As `V` |
| `W`, with a marker and an owner | The last replaced sequence | Mirrored |

## Rejected options

| Question | Option | Why not |
|---|---|---|
| Who is striped | Every provider | Every `get_ledger` would need every partition. Old claims need two locations anyway. |
| | No stripes: a commutative update on the owner | One loop remains, measured at 45,000 a second. It needs an update language, and a replicated registry too. |
| Where the state lives | A reference table | Between submission and receipt, partitions differ, so a claim can pay the old account after another has paid the new one. Its writer may access no entity, and one change at a time would be shared with `set_fees`. |
| | A transaction over all stripes or partitions | 16 entities a run, and a route of up to 128 hops with every stripe locked |
| | The control group's catalog | It is in no partition's log, and in no cut. |
| | Leases that end by time | A wrong clock would pay the old account. |
| The shared value | A record of its own, or a function's result | Stored providers need a migration, and a handler or an old version that forgets it leaves a stale account. |
| Routing | The plan in the attempt | Every partition of a route would have to resolve it, for no gain. |
| | Always the stripe, with the account from the owner | It locks one of them across a hop during each revocation. |
| | Moving rows at the switch | 400 days of claims, with their intents and keys |
| Duplicates | Ask the owner before each emission or send | It restores the serial loop, and after the commit it cannot reject. |
| | The key's row on the anchor | The owner's existing rows are hashes, which name no member. It would add a read to every cross-partition claim. |
| | A filter of the owner's keys in the grant | A byte or two for each of up to billions of keys, on every partition |
| Totals | A secondary index | Its build reads every row of every provider before the first grant, and a list would cost an entry for each claim. [The placement unit](placement-unit.md) had assumed one, to avoid visiting empty units; that is 24 to 192 point reads on each partition. |
| | Totals that stripes push to the owner | A strong read would miss receipts. |
| Debts | A transaction from stripe to stripe | An idle stripe knows no busy one. For declines it would lock a busy stripe across a hop. |
| | Every reversal on the owner | The hottest unit would be locked 100 times a second, for a round trip each. |
| Reissues | One for each stripe | Up to 512 payouts and sequences of keys, and no synchronous result |
| | Freeze all stripes, and collect their ledgers | It nets exactly, but is a second kind of lock, with writes after the unlock. |
| Lost payouts | No stripes while a reservation exists | A reservation can last for a retention. |

## The prototype

[prototype.diff](stripes/prototype.diff) applies to b4aab5e8, followed by `scripts/generate-proto internal/core/corepb internal/contract/wire`. It has the grant, the revocation, both plans, the keys, the scan of records, a detector at 2,000 commands a second, and `submit_claim`, `reverse_claim` and `get_ledger` in WebAssembly.
`QUORATE_STRIPES=off` stands for the switch. Everything here ran on four cores of a busy machine, so the times show only orders of magnitude.

Its four tests of the core count these channel messages. Three of them failed with their mechanism removed; the fourth shows an attempt in flight, and the duplicate key that a stripe cannot see.

| Event | Messages |
|---|---|
| A claim on a stripe | 0, with the key that the owner gives it |
| A command that needs the owner after all | 2, as today, and no lock on the owner |
| A grant | 1 for each other partition |

`quorate bench --nodes 1 --providers 1 --hot-provider 1 --payouts bulk --duration 8s --warmup 4s`, with 20,000, 50,000 and 100,000 members for the three rates. Off and on alternated, and cells list the runs.
The switch happens under load, in the warm-up. Every run passed its checks of the totals and the payouts, with 2% reversals of claims from both sides of the switch.

| Offered | Stripes | Receipts a second | p99, ms | µs a claim |
|---|---|---|---|---|
| 10,000 | Off | All | 21; 23; 19 | 98; 114; 93 |
| 10,000 | On | All | 11; 9; 31 | 87; 75; 82 |
| 28,000 | Off | 17,946; 24,281; 23,455 | 1,525; 1,360; 1,464 | 129; 96; 104 |
| 28,000 | On | All | 38; 19; 15 | 49; 49; 43 |
| 45,000 | On | All | 44; 58; 114 | 40; 43; 48 |

At 45,000, attempts were refused as `overloaded`, and in the third run 972 commands finally so. That is probably the time before the grant, which was not checked.
At 10,000 and 28,000, payouts trailed by 2 s with stripes and by 1 s or less without. The cause was not measured.

[probe.py](stripes/probe.py) runs three nodes at 3,000 claims a second, and then fills the stripes of all 64 regions, 512 by computation. One run each:

| | 8 partitions | 64 partitions |
|---|---|---|
| From the load's start to a claim on a stripe | 1.9 s | 2.9 s |
| Median `get_ledger`, before any grant | 0.9 ms | 1.0 ms |
| Under the load | 9.0 ms | 19.4 ms |
| Over the 512 stripes, without load | 6.4 ms | 11.6 ms |
| `update_provider`, with its revocation, without load | 13 ms | 11 ms |

In both, 50 of 50 strong totals had the receipt just before them, and all 63 payouts after the update had the new account. An old claim was reversed while striped, and a striped one after the revocation.

It lacks the version rule, generations, settings, the revocation of a cold owner, the input byte (so it makes one more host call for every claim), the rule for business keys, checks of `Delete` and of remote writers, encrypted cursors, and scans of tables.
In `claims` it lacks debts' transfers, declines, replacements, lists, lost payouts and expiry of striped claims. `sdktest` does not know it, so 88 of the example's tests fail. It has not run under faults, across regions, or with an `update_provider` under load.

## Build order

Step 0 comes first, and is small. Steps 1 to 4 then run at the same time, each with its own files. No cluster grants anything until step 8. Paths are under `internal/`, except `sdk/`, `examples/` and `cmd/`.

| Step | Owner | Content and files | Acceptance test |
|---|---|---|---|
| 0 | A | All messages, keys and the rule: `contract/wire`, `core/corepb`, `core/state/{keys,key_owners}.go`, `library/version`. `Units.IsStripe`, the cache of `Units`, and the input byte in `contract/execution`. | Every key is classified. The released fixtures replay. |
| 1 | A | Grants, plans and keys: a new `core/stripes`, `core/runner/{call,stripe,workspace,speculation}.go`, `core/command.go`, `core/invariants` | The prototype's four tests. A property test interleaves grants, writes, reopenings and deliveries, and asserts invariants 1 to 4, with and without workers. |
| 2 | B | The SDK: `sdk/stripes.go`, `sdk/internal/guest`, `sdk/sdktest`, `process/sandbox`, `library/schema` (validation, permanent names, `DeclareStripe`). It lands `sdktest` first, for step 4. | A test module gives the same results in `sdktest` and on the core, under random switches. A rollback to a version without stripes is refused. |
| 3 | C | Scans: `core/stripe_scan.go`, `core/cut_read.go`, `core/runner/{workspace_index,query_entities}.go`, `core/index/cursor_key.go` | With 1,536 stripes and concurrent claims, strong and session totals have every receipt, and pages have each row once. |
| 4 | D | `examples/claims`: the ledger's ID as a parameter first, which needs no other step; then locations, reports, declines, lists, expiry and pins | The example's tests pass unstriped, striped, and with a switch between any two commands. A debt on an idle stripe is recovered within 60 s. An ordinary claim's fuel rises by under 2%. |
| 5 | C | Lost payments: `core/matching_step.go`, `core/losthistory/{manual_hold,replacement,intent_marks}.go`, `protocol/matching` | On real nodes, with a restore to before the switch: a resubmission before, between and after the two stages pays once. After a lost reissue, `resend` of a stripe's intent is refused. |
| 6 | A | Detection and settings: `protocol/partition/stripes.go`, `process/server`, `cmd/quorate/stripes.go`, metrics, `bench --stripes` | A hot spot that moves is striped within 5 s. With a partition down, `update_provider` fails and claims return to their stripes. |
| 7 | B | `owner_id` in `library/feed`, exports, the clients and `feed sync`. Stripes' IDs in `core/expiry/deletion.go`, `core/runner/job.go` and `process/server/audit.go`. The manual. | A copy from the feed, added by `owner_id`, equals `get_ledger`. A striped claim expires with both rows. |
| 8 | D, B | `verify/{sim,checker,workload}` switch providers at random. The model of the ledger allows any recovery, and a reissue's partial netting. `auto` becomes the default. | All faults, restores, deployments and the upgrade from protocol 5 pass. One provider takes 40,000 of 100,000. |

Whichever of stripes and splits lands second adds the barrier's rule, and a simulator mode with both.

## Risks

- **A revocation returns the whole load to one partition** for about a second, so some claims are refused and retried. A tenant can repeat `update_provider`, and load the owner's partition as it can today. If that hurts, grant in the entry of the write.
- **A stripe is a lock for its whole unit.** After `off`, a change of a striped claim holds it across a hop, with several restarts.
- **The lost-payout code is the largest change**, and the model has only its outline.
- **The thresholds are guesses**: a tenth of a core, 100 a second, 10 s and 500 ms.
