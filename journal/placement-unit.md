# The placement unit

## Problem

Stripes give a hot provider one ledger entity beside each set of members, so that a claim needs no second partition. Splits move members to new partitions.
Designed apart, the first split would separate most stripes from their members, and every claim of that provider would cross partitions again.
A stripe must also need no creation: the prototype that created one in its first claim had a p99 of 2 to 3 s meanwhile.

## Choice

All IDs are divided into **units** that depend only on the table with which the cluster was created. A split assigns whole units, and a stripe belongs to one unit.

- A **slot** is a named group, or one of at least 128 ranges of the hash that already places the other groups. Each range lies within one root partition.
- A slot has **8 buckets**, by the hash of the ID up to its second `/`. A unit is one bucket of one slot.
- A stripe's ID is `GROUP/␟N/OWNER`. `␟` is U+001F, which every release has refused in an ID. `GROUP` is the named group, or the first of `h0`, `h1`, … that hashes to the slot.
  `N` is the least number for which `GROUP/␟N` hashes to the bucket.

The stripe's ID is thus an ordinary ID of its unit. Routing has no case for stripes, in any client or in any release.

## Options

### What a stripe belongs to

| Option | Stripes of one provider | After a split | Verdict |
|---|---|---|---|
| A partition | 8 to 128 | It stays with one child of k, so (k−1)/k of its claims' reversals cross partitions, and a claim's stripe is no longer a function of its member | Rejected |
| A placement group, as in the prototype | 64 with regions, but one for each member if IDs have no `/` | A divided region loses its stripe | Rejected |
| (Named group or root partition) × buckets of the group's hash | 64 × B or P × B | A hot group that has no name can never be divided | Rejected |
| The same, with buckets of the subgroup's hash | The same | Every split of a root divides all its hashed groups, which takes their 92% of local claims to 92%/k. One root grows to B partitions at most. | Rejected |
| **(Named group or hash range) × buckets of the subgroup's hash** | Below | Groups stay whole up to 128 partitions, and any one can then be divided | Chosen |

### The number of buckets

Computed, for 64 regions and 250,000 claims a second. The standard workload's hottest region has 9.5% of them, and one partition saturates near 15,000 a second.
The last column is a provider with 40,000 claims a second whose members are all in one region.

| Buckets | Stripes that a total reads | Hottest unit, claims/s | Most claims/s of one region | That provider's hottest unit |
|---|---|---|---|---|
| 1 | 64 | 23,750: too many | 15,000 | 40,000: too many |
| 4 | 256 | 5,940 | 60,000 | 10,000 |
| **8** | **512** | **2,970** | **120,000** | **5,000** |
| 16 | 1,024 | 1,480 | 240,000 | 2,500 |
| 64 | 4,096 | 370 | 960,000 | 625 |

Four would meet today's targets with a third to spare, and 64 regions would end at 256 partitions. Eight reach 512, and a total still fits one index page of 1,000 rows.
Each further bucket also makes stripes idler, and an overpayment on an idle stripe waits for a timer.

Only stripes that have had a claim exist. With hashed groups there are up to 1,024 for a cluster that was created with 1, 2, 4, … 64 partitions, and 16 for each partition above that.
A single group, named or not, has 8.

### The form of a stripe's ID

| Form | For | Against |
|---|---|---|
| `OWNER␟UNIT` | A provider's stripes are adjacent in the store | Each stripe's rows lie between the ledgers, so a total needs one seek for each stripe anyway. Every route must search the whole ID, in four clients. |
| `␟UNIT/OWNER`, with a case in the router | Short | An invalid home with that character would be refused differently by old and new replicas, and old clients would route wrongly |
| **A representative of the unit** | No change to routing | `NewUnits` must search for the representatives |

## Costs

`go test ./internal/library/placement -bench Routing`, one run on a busy machine.

| | Time | Allocations |
|---|---|---|
| Route under a root table | 15 ns | 0 |
| Route after a split | 41 ns | 0 |
| Find a member's unit and name a stripe | 46 ns | 0 |
| `NewUnits`, once for each table: 8 partitions; 1,024 | 0.35 ms; 5.5 ms | 7,149; 105,048 |

With sequential IDs, each unit is within 15% of an even share of 1,000 (`TestUnitsAreEvenlyFilled`).

## What stripes must still do

- **Effect keys** must hash the owner's name, which `ParseStripe` returns, and never the stripe's. A claim that a restore has lost and that is resubmitted after striping then keeps its key.
  The row that refuses a second emission is on the emitting entity, so it does not see a key that the owner emitted before the striping. The claim's own row must refuse that duplicate.
- A stripe's ID can exceed `MaxEntityIDBytes` by its prefix, and fails `ValidateEntityID`. Only the runtime may build one.
- There are 1,536 units with 8 partitions, and most are empty in any one cluster. [The design of stripes](stripes.md) still visits each for a total, since an index costs more.
