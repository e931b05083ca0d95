# Shortening the manual

## Problem

`docs/` had 52,800 words by `wc -w`. Much of it repeated `--help`, doc comments and constants, and such copies go stale: the recovery page gave
1 MiB for the entries of one message, where `maxAppendBytes` is 256 KiB.

## Decision

Whole tables and sections were cut, after reading the help text or the code that states them. Sentences were not compressed. The manual keeps what a module's
author, an operator or an auditor acts on, and the reasons for the design.

That leaves 34,400 words by `wc -w`. Without table bars and other tokens that have no letter or digit, it is 32,000, from 47,200.

The formats of leaves, notes and the archive stay, since an auditor reads them without this code. So do the gateway protocol, the node config and the
upgrade steps, since the package has no sources. Moving the examples' pages out of `docs/` would have lowered the count and saved no reader a word.

## What went where

| Cut | Now in |
|---|---|
| Tables of commands and flags | `quorate COMMAND --help` |
| Table of metrics | The `# HELP` lines of `/metrics` |
| The clients' methods, options, backoffs and budgets; the documents of the operators' routes and the feed | Doc comments of `client` and `clients/typescript/src` |
| Tables of `sdktest` methods | Its doc comments |
| Requests and results of the examples | `quorate module openapi` |
| The claims example's rows, ledger invariant, reissue keys and duplicate scans | Comments in `examples/claims` |
| Guest ABI and struct layouts | New comments in `sdk/internal/guest/*_wasip1.go` and on `structcodec.ParseLayout` |
| Fuel schedule, debts, pacing of the compiler | `internal/process/sandbox`, `core/run_throttle.go`, `core/send_budget.go` |
| State keys; layouts of the log, frames, ballots and the log of command IDs | Comments in the sources that `docs/reference/formats.md` names, and `replica/recovery/proposer.go` |
| Constants of routing, admission, replication, elections, snapshots, delegation, breakers, placement and storage | Their declarations in `node`, `partition`, `replica`, `executor`, `topology` and `storage` |
| The job of each package | Package comments |
| The stub's settings; the checker's faults | `gatewaystub.Settings`; `checker/faults*.go` |
| Definitions of each scenario's figures | Comments on their fields in `bench/scenario_*.go` |
| Table of faults and their tests | [fault-catalogue.md](fault-catalogue.md#each-fault-and-its-tests) |
| The simulator's faults and checks | [simulator.md](simulator.md#faults-and-checks-under-protocol-2) |
| Timings of calls, reference tables and the feed | [module-calls.md](module-calls.md), [reference-tables.md](reference-tables.md), [change-feed.md](change-feed.md). They come from a busy machine, so `docs/performance.md` lists only their commands. |
