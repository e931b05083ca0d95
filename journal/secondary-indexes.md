# Secondary indexes

## Problem

A module written from the docs needed three handwritten indexes. They put their entries on other entities, so most claims crossed partitions, and intake fell from 10,500 to 3,800 a second.
A query over 17 regions failed at the limit of 16 entities. Nothing kept the entries equal to the rows once a version forgot one.

## How a row gets its keys

| Option | Result |
|---|---|
| A Go function of the module, `func(Row) []string` | Not built. The runtime cannot tell whether a deployment has changed it, so each would rebuild every index, or trust a version number that an author forgets. An old version's attempt, a declared update and an expiry write rows without the new code, so the apply loop would run another version's function for each, and it could fail after the decision. |
| **Declared fields, which the runtime reads from the stored row** | The definition is in the manifest, and its hash is the index's ID. One hook in `Store.ApplyWrite` covers every writer. It costs computed keys: the author stores such a value in a field. |

Templates such as `"{provider_id}|{date}"` were rejected too. A separator inside a value would let one tenant's prefix cover another's keys, so each part ends with a NUL byte and escapes its own.

An entry holds no copy of its row. A scan pays one read for each entry, and a write that changes no key changes no entry.

## Keys that are too large

A participant cannot refuse a write that has been decided, and old rows precede the declaration. Truncating such a key would break the order, and omitting the row would give a wrong page.
`Put` refuses it under a version that has the index. Any other is counted, and every scan fails while the count is not 0.

## How a query reads all partitions

| Option | Result |
|---|---|
| An attempt whose route has every partition | Not built. It is 64 entries in sequence, puts each page into every log, and has no entity to lock for a range. |
| The home's leader asks the others | Not built. It merges on an apply loop, and a constant home makes that one node's work. |
| **The client's node asks all partitions, and repeats the query** | Each partition's share is an ordinary query, so it has the read check, session waits and routing without new code. The handler runs twice. |

The repeated run has the first run's time and seed. Otherwise "older than five days" would ask for another range each time.

Asking 64 partitions for 100 rows each would read 6,400 rows on a majority for one page. Each is asked for its mean share plus four standard deviations, 9 rows, and again only if the page passes its last one.

A receipt can precede the home's own writes. Waiting for the lock of each row in the range would miss a row that the outcome adds, so a scan waits for all attempts that lock an entity of the type when it arrives.
The change feed does the same at its end. A snapshot across partitions was not attempted: it needs versions of rows or locks.

## Versions

Dropping an index at the activation of a version that lacks it would fail the old version's queries during the rollout, and make a rollback wait for a build. It is maintained for an hour instead.
An index that is declared again during its deletion is first deleted whole, which needs no generation in the keys.

## Cost

All figures are from the benchmarks in `e2e/index_benchmark_test.go`, on real processes with a checked load. Each page figure is one run of about 500 pages.

| Measurement | Result |
|---|---|
| CPU of a claim, five nodes and the generator on 16 quiet cores, 20,000/s, alternating | 431, 388 and 363 µs without an index; 389, 392 and 381 with one. The worst pair is 5% apart, which is within the spread. |
| A page of 100 over 64 partitions there, first version | Idle: p99 20 to 24 ms. Under 10,000 claims/s: p50 40 to 48 ms and p99 86 to 139, against a target of 50. |
| A build under 5,000 claims/s, three nodes on four cores of a busy machine | 157,671 rows read in 1.6 s. The claims' p99 over that run was 15.2 ms, and 13.5 without a deployment. |

The first version waited three times for a tick and a commit: for the first run, for the latest of 64 reads, and for the last run. A session read also waited for every lock.

- The first run now waits for nothing but its leader's confirmation, since the last run makes the scan again.
- A strong read confirms its leader before it waits for outcomes, instead of waiting for the next entry afterwards.
- The last run is a session read, whose token already covers a strong read of every partition.
- A session read waits only for the locks that its token covers.

They were measured together. Three nodes on four cores of a busy machine, 64 partitions and 1,500 claims/s, with a key that spreads evenly and one that does not:

| p50 / p99 in ms | Before | After |
|---|---|---|
| Strong | 26 / 59 and 30 / 78 | 22 / 61 and 26 / 65; in a second run 26 / 84 and 33 / 101 |
| Session | 21 / 66 and 25 / 99, without a token | 10 / 29 and 13 / 36, with one |

The gain of a strong page is within the spread there. It must outlast the slowest claim across partitions that is in flight on any partition, so its p99 exceeds that of those claims.
A home could wait only for the outcomes that it has already answered. That was not built: a read of the decider could then show a transaction that a later strong page lacks.

## What failed

- The simulator's invariant read manifests in the order of a map, which made seeds irreproducible.
- The first end-to-end test and benchmark made session reads without a token. A follower then rightly answered from the previous version, in one of six runs.
- Without the wait for outcomes, simulator seed 11000006 lists an old revision after the receipt of a newer one, so the workload does detect that fault.
