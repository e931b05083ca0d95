# Components as packages, and named protocol rules

## Problem

The hot path was to be rewritten in several places at once, and three types stood in the way. `Partition` had 143 methods, and `leader` added 81 by embedding
it. `Machine` had 97, `OutboxTable` 59 and `Node` 69. The components of a partition pointed back to their owner, so the compiler kept none of them from
any field. About 100 comparisons with a protocol version said when a behavior began, but not which.

## Decision

| Subject | Choice | Rejected |
|---|---|---|
| Versions | A `Rule` is a constant whose value is its first version, so a new rule is one line. A test parses the production code for comparisons. | A struct of flags that each entry derives: it must be refreshed wherever the version changes, and copied to each component. |
| `core` | `state` holds the store, keys and entry. Each component is a package whose constructor takes `state.Base`. | Freezing the old core for replay. The rewrite kept the key layout, so it would have doubled the code for about 50 rules. |
| `partition` | A component reads the replica through `view.Replica`, and gets each other dependency as a function. | Pointers back to the owner, as in [method-limit](method-limit.md). Also one interface that `Partition` implements: it would export every method again. |
| Older releases | A peer must implement protocol 3. A cluster that still runs protocol 1 or 2 keeps working. | Refusing such a cluster, or raising its version at the first start: the first blocks a valid upgrade, and the second ends rollback without an operator's request. |

Afterwards `Machine` has 52 methods, `Node` 51, `Partition` 45 and `leader` 34. A test fails above 55.

Each move was a script. Five simulator seeds, which cover the four modes and the change feed, had equal digests before and after each move. The one exception
was expected: the move of `node` also let protocol 1 resume after a restart, which changed the seed that runs that protocol.

## Invariants

`core/invariants` reads the whole state after an entry. On every replica it added half to the CPU time of five seeds (14.9 s on top of 29.5 s, in a profile).
The simulator therefore checks the leader, and leaves the followers to the output digest. The unit tests of `core` do not use it,
except for the transcripts: some build thousands of records, and some set a counter by hand. The scans go through the storage engine, and changed the digest of one of three seeds.

The checks found no bug when they were added. `TestEachInvariantCanFail` damages a store once for each of them.

## Limits

- `Metadata` is still one record that the components share. Only comments say which fields each writes.
- The code that spans components stays in `core`: the transaction coordinator, callbacks, the delivery of sends, and operators' actions.
- `leader` stays in `partition`. It has no pointer to the `Partition`, but it uses 12 components.
- The moves exported some names that only the tests of the owning package use, because those tests drive a whole cluster.
