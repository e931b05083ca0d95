# Applying payout results

## Problem

A result cost 38 to 61 µs on five replicas, against a budget of 18, although its callback only updates two rows. The profile
showed cache misses and allocations rather than computation: an entry had one or two results, and each read its intent, its
entity and its claim one after the other.

## Options

`BenchmarkApply/partitions=64` with 30,000 members, on a busy machine, the variants side by side. Times there vary by a fifth, so
each cell also gives the cost of a result over that of a command in the same profile. Both are for each claim, on one replica.

| Variant | µs | Of a command | Allocations of a claim |
|---|---|---|---|
| Results in the next entry | 13.8, 14.3, 15.7 | 0.67, 0.89, 0.89 | 25 |
| Batches every 32, 64 or 128 ms | 11.2; 10.7, 9.2; 11.3 | 0.58; 0.54, 0.49; 0.58 | 25 |
| Batches every 48 ms | 9.8 | 0.50 | 25 |
| No batches; intents and entities prefetched, memory reused | 12.0 | 0.70 | 15 |
| **Both** | 8.4 | 0.42 | 15 |

Intervals above 50 ms gain nothing. They also leave more rows to be flushed before their result reads them.
A batch is a run of the existing items, so no format changed and protocol 1 replays to the same roots. In
`BenchmarkSimulatedDrain`, payouts went from 93.9% and 95.0% of the gateway's limit to 93.8% and 95.0%.

## Batches as items, shared leaves and declared updates

The second round changed the formats, from protocol 4. The sections below describe the first, and two of its rejected options are now built.

| Change | Replaces |
|---|---|
| A batch of up to 64 results is one item, read in place | An item, a decoded message and an answer slot for each result |
| [One leaf](audit-leaves.md) for the ordinary results of a batch | 8 SHA-256 calls and 188 bytes for each |
| A declared update | The Wasm run, its request and the workspace |
| The prefetch covers both rows of the update | A prefetch of the provider's row only |

`BenchmarkApply/partitions=8`, in process on a busy machine, alternating; one replica, for each claim. The four changes were measured only together.

| | Before | After |
|---|---|---|
| µs, whole claim | 27.1, 31.0, 27.0 | 26.7, 23.8, 20.3 |
| µs of results, in the profile of the third run | 3.8 | 2.1 |
| Results over commands, in that profile | 0.44 | 0.26 |
| Bytes written to the store, counted | 1,543 | 1,454 |

On a quiet machine with five nodes on 10 cores, bulk calls, three runs side by side, a claim cost:

| Load | Before, µs | After, µs |
|---|---|---|
| 8 partitions, 20,000/s | 481, 461, 466 | 445, 434, 439 |
| 64 partitions, 10,000/s | 918, 880, 880 | 892, 882, 886 |

With 64 partitions the gain was inside the spread. The cost of entries dominated there, and a batch has only about six results.

In a later profile of five nodes, with a new store as well, results took 12 µs a claim with two partitions and 18 with 32, where a batch has about
six. Of the 12, the update's evaluation and keys had 2.5, the shared leaf 2, and the store with its checksums most of the rest.

### The design of the update

- **The callback is the specification.** The update must equal it, and declines whatever it cannot do exactly. Older protocols, older nodes and
  rollbacks then need no rule. The alternative, an interpreter in the guest for those cases, would let a changed callback be skipped in silence.
  Here `sdktest` runs both and compares the rows, so every result in the tests of `claims` checks the declaration, including those after a reversal or a replacement.
- **One evaluator**, `sdk/rowupdate`, serves the runtime and `sdktest`. The guest only copies the text into its manifest.
- **`schema.Compile` ignores an invalid update.** A released node accepts that manifest, so failing to stage it would split a mixed cluster.
- **It has no fuel.** A limit of 16 KiB a row bounds its work instead.

### No second format for stored intents

A flat intent was planned. In the first profile, decoding the Protocol Buffers record into reused memory took 0.3 of 530 µs, and the
flat form is no smaller. Protocol 3 must keep the old bytes for its scrub, so both formats would stay. Instead, results and the executor's scan read the
record in place: an ordinary result allocates nothing (`TestOrdinaryResultAllocatesNothing`), and the scan no longer copies each intent's fields.

## A missed budget

On five real nodes (16 partitions, 6,000 claims/s, an overloaded machine), a result cost 0.71, 0.63, 0.59 of a command before and
0.40, 0.49, 0.44 after. A third less does not reach 18 µs. What remains is the callback with its two rows (41%),
the leaf (22%), reading the intent (17%), and writing the rows and building the request. Not built:

- **One leaf for a batch.** It could save most of the 22%. But a result's leaf is the only link from a command to its effect's outcome once the
  intent has gone. The list of a batch's members would need storage, archiving and a second proof format in every verifier.
- **One guest call for a batch.** Entering and resetting the guest are about 10%; the rest of a callback is its row accesses.
  A failed callback would have to be undone inside a running guest.
- **A smaller intent record.** Keeping all outbox rows in memory had saved nothing measurable.

## Memory during a drain

With 2 million payouts, a node went from 1,007 MiB to 1,620 MiB during the drain. The executor's windows are bounded
and far smaller. `BenchmarkDrain` applies results to a backlog on disk. Each made two reads of the engine, for the intent and for
the claim, and the read cache kept both rows, which are never read again. At 370 bytes a result, a drain fills the cache's 448 MiB.

| Three runs each | µs a result | Engine reads | Bytes added to the cache |
|---|---|---|---|
| Point reads | 24.2, 23.4, 25.0 | 2.00 | 370 |
| **One scan for a batch's intents**, except the newest 2,048 | 23.9, 17.9, 18.6 | 1.25 | 200 |

The rest is the claim's row, which only the cache's admission rule can keep out. The full scenario was not run again.
