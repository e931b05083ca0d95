# Calls between modules

> Partly not in the product. The passages that `git diff fc25118 9f5161b -- journal/module-calls.md` shows describe commit 9f5161b, which was reverted.

## Problem

Packages that had to commit together had to be linked into one module. As three modules that talk by sends, a claim was four
transactions, and its receipt proved only that it was pending.

## Design

A callee runs inside the caller's host call, in an instance of its own, on the caller's `workspace`. Locks, fetched rows, discovery,
limits and the validation of parallel execution already belong to the workspace, so the transaction protocol has no new step.
The alternatives below were rejected on paper, unless they have numbers.

| Question | Choice | Rejected |
|---|---|---|
| How does the home know a callee's rows? | The caller declares the call, with templates for the callee's fields. The home expands the callee's own declarations. | Discovery alone: each remote row costs an attempt, and the contended provider is locked across a hop. Naming the callee's tables in the caller: a private change then slows another team's module. |
| Which version of a callee? | Those active on the home. The attempt carries the hashes of all reachable modules. | The decider's: partitions would expand different declarations, and a delayed attempt could meet a callee that has since dropped the handler. |
| What undoes a rejected call? | Four list lengths, and a log of overwritten writes. Effect keys and timers are rows, so they need nothing more. Reads and entities stay, since the caller can act on the rejection. | A workspace for each call: every read would search a chain. |
| May a caller survive a broken limit of its callee? | No. | With that, a loop of calls grows the write buffer by 256 KiB each time, past the limit that should bound it. |
| Reentrancy | Cycles of imports are refused at deployment, and again at run time. | A reentered module would overwrite rows that its outer frame has decoded and will write back. |
| Calls from callbacks | Refused. | A callback cannot become a transaction, and a callee's entity can be on any partition. |
| The leaf | Version 2 adds tagged sections. A leaf without them keeps version 1 and its bytes. | One digest of all callees: shorter, but the leaf alone would name nothing, and 230 + 32 bytes exceed the length byte anyway. |
| The manifest | Call declarations are a new field of the handler. | A new kind of entity declaration: released Go clients compile the whole catalog, and would refuse it. |

Found while reading the code that calls touch:

- Deployments of different modules overlap. Compared with active versions only, a caller that adds an import and a callee that drops
  the handler would both pass. `CheckCalls` therefore includes the versions in progress.
- The declared entities now include other modules'. `resolveEntity` trusted that list, and `Emit` and timers check no table, so a module could
  have used another's entity. An accessed entity now records its owner.
- An intent took the command's code hash. A callee's must have the callee's, or no manifest converts its payload and no callback runs.
- With one seed, `ctx.NewID` would be equal in caller and callee. Each call derives its own.
- Instance pools are bounded, and different transactions can pin versions that call in opposite directions. A call never waits for an instance.
- Growing memory costs 1,000 fuel. A caller is charged for the callee's grown bytes too, or a loop of calls could fault in gigabytes.

## Cost

Thread CPU time, on 32 cores with a load average of 55 to 270. No hardware counters were available.

**The linked module**, `BenchmarkApply` with 8 partitions, before and after the commit that adds calls. All counts are equal: 6 allocations,
6.203 reads, 8.797 writes and 1,517 written bytes a claim.

| Method | Before, µs | After, µs |
|---|---|---|
| Both at once, on any cores | 36.5, 27.2, 30.0, 39.0, 32.8, 29.2 | 38.9, 33.2, 30.6, 36.5, 37.4, 27.9 |
| Both at once, on the same core | 24.5, 25.4, 23.5 | 25.2, 25.5, 22.9 |

The first method cannot resolve 5%. The second shows +3%, +1% and -2%.

**Three modules**, `BenchmarkThreeModules`, as a multiple of the linked module in alternating slices:

| Step | Allocations, reads, writes | 8 partitions | 64 partitions |
|---|---|---|---|
| First version | 10, 7.2, 9.3 | 1.32 | 1.22 |
| The captures of a declared call no longer escape to the heap | 7 to 8, 7.2, 9.3 | 1.33, 1.35, 1.28 | 1.29, 1.27, 1.32 |
| The summary of claim IDs stays in the member's row, instead of a row of `adjudication` | 7, 6.2, 8.8 | 1.25, 1.34, 1.29, 1.30 | 1.25, 1.19, 1.27 |

The target was 1.3, so there is no margin. I expected the allocations to matter, and their gain is not visible. The last step costs some
separation: `charge_member` carries two masks for the caller.

Of the remaining 8 µs a claim, a profile gives 2.5 to guest code, 0.7 to restoring two more memories, 0.7 to reads of the storage engine,
0.6 to expanding declarations, 0.6 to encoding, and 0.3 to the leaf, which has 67 more bytes. The rest is spread thinly.

## Do the tests see a bug?

| Injected bug | Tests of `core` | Simulator, seeds 3000 to 3007 (six have calls) |
|---|---|---|
| A rollback keeps overwritten values | Fail | 6 fail |
| A rollback keeps sends | Fail | 6 fail |
| The decider does not pass the callees on | Fail | 3 fail |
| The decider uses its own active callees | Fail | None fails: all versions of a simulated module behave alike |

The simulator and the checker have no callee whose intent commits. `TestThreeModulesSettleClaimsWhileOneIsRedeployed` covers that on real processes,
with a killed leader, against the claims model and the gateway's log.
The [review](module-features-review.md#two-gaps-of-the-simulator-closed) has since closed both gaps of the simulator.
The checker now sends refunds too, a quarter of which the caller rejects after the callee has emitted. With a rollback that keeps intents, `payouts` and `calls` both fail.
Seed 1604 passed all 17 checks with them, under 32 faults at 500 operations a second.

## Measured cost of the final design

The figures are thread CPU time on each replica, measured on a busy AMD EPYC.

| One call that returns its argument | Three runs |
|---|---|
| 32 bytes | 1.8 to 2.1 µs |
| 4 KiB | 5.7 to 6.1 µs |
| 256 KiB | 190 to 270 µs |
| A list of 1,000 integers | 120 to 160 µs |

Applying a claim and its payout costs the three modules 1.27 times the CPU of the linked module (median of seven runs, 1.19 to 1.34), with as many rows written.

```sh
go test ./internal/process/sandbox -run '^$' -bench 'Call$' -benchtime 1500x
go test ./internal/verify/bench -run '^$' -bench ThreeModules -benchtime 1x
```
