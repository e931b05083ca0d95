# Components of the state machine

## Problem

`core.Machine` had 207 methods over one set of fields. Any of them could change any state, so no signature showed what a
change could affect. A speculation worker was a partly initialized `Machine`, of which only a comment said what it might do.

## Decision

Each component owns its fields, and has a pointer to each component that it uses. `newMachine` in `components.go` connects
them in dependency order; none refers to the `Machine`. Other packages reach them through accessors such as `GetChannels`.

| Type | Methods | State or job |
|---|---|---|
| `Machine` | 48, of which 10 return the components below | Entries; the flow of commands, attempts and deliveries |
| `ChannelTable` | 24 | Channels, their comparison, and the positions of peers |
| `OutboxTable` | 23 | Outboxes and intents |
| `ModuleTable`, `SendQueue` | 18 each | Staged and active versions; queued sends and their budgets |
| `DedupTable` | 14 | Dedup records, the floor and the fence |
| `Ledger`, `Lineage` | 12, 5 | The audit tree and unarchived entries; epochs |
| `HoldTable` | 11 | Locks and undecided attempts |
| `handlerRunner`, `speculator` | 11, 5 | Runs of handlers; a `handlerRunner` for each worker |
| `recordStore` | 8 | Encoding, checksums and the first fault |
| `Scrubber`, `NoteStore` | 8, 4 | The scrub; signed notes |
| `callbackRunner`, `operationRunner`, `committer` | 8, 3, 3 | Changes that span several tables; no state of their own |

Options that were rejected without being built:

- **A package for each component.** They share `Metadata`, the scratch memory and the `call` type, which would all be exported.
- **Transactions as a component.** A command begins an attempt, an attempt's outcome finishes or restarts the command, and a
  delivered send is a command. The three would need pointers to each other, so they stay in `Machine`.
- **Dividing `Metadata`.** It is one stored record, so that would change a format. Its fields remain shared.

`Apply` replaces the scratch memory for each entry, so components point to a `scratchSlot`, never to a scratch.

`server.Server` went from 73 methods to 61 with `authorizer`, and `client.Client` from 77 to 73 with `router`. Most of the
remainder are HTTP endpoints and the public API.

## Checks

The digests of 12 simulator seeds were equal before and after each of the four commits to `core`. `BenchmarkApply` gave the
same audit roots. For each claim, in four pairs of simultaneous runs on a busy machine:

| Partitions | Build | Reads | Writes | Bytes written | Allocations | CPU time (µs) |
|---|---|---|---|---|---|---|
| 8 | Before | 6.203 | 8.797 | 1,517 | 6 | 34.7 to 40.6 |
| 8 | After | 6.203 | 8.797 | 1,517 | 6 | 33.3 to 39.4 |
| 64 | Before | 6.674 | 10.58 | 1,713 | 7 | 49.1 to 52.8 |
| 64 | After | 6.674 | 10.58 | 1,713 | 7 | 48.7 to 51.6 |

The difference in CPU time is within the spread. It was not measured on a quiet machine.

## What failed

Three tests replaced `Machine.config.Loader` or `Workers` after `Open`, which no longer reached the components. Two failed,
but the third passed, having counted no fuel. `Machine` therefore keeps no `Config`, and such a test does not compile.
