# Review of calls, reference tables and the change feed

A model that wrote none of the three first used them, and then read their code. The page on calls was still a draft, and that on the feed did not
exist: the feed was learned from `--help`, and its clients from their sources. The page's command-line example was run afterwards. The machine was overloaded, so no rate is given.

## Trials on real processes

| Trial | Result |
|---|---|
| Three new projects outside the repository, with no shared code | Built at the first try. A callee's rejection or panic discarded its row and intent. |
| The example's three modules | One receipt. The verified proof names all three and the reference version; so does `audit replay`. |
| 30,000 claims while `payout` is redeployed and rolled back, and one of five nodes is killed | None failed. Each provider's settled total equals the bank's log. |
| Consumers, from an export: the command line (42 kills), Go and TypeScript (20 each), HTTP (none) | Each rebuilt 100 of 100 ledgers, partly from the archive. So did an export under load. The command line's file has consecutive leaves. |
| The feed enabled late, without an export | 90 of 100 ledgers, as designed. The manual now says to export. |
| 12 changes of 20,000 fees under claims and queries | None of 1,636 answers mixed versions or was stale. 30,000 fees are `too_large`. |
| A restore with roll-forward; without it, into a new archive | Fees and cursors continue; a later cursor is `cursor_lost`, and archived ranges are `unavailable`. |
| A cluster of `10794c2`: upgrade, today's claims module, back to the old binary, upgrade, finalize | Protocol 1 refuses callers, `set_fees` and the feed clearly. The old binary replays the history of protocol 1, and the new one all of it. |
| A caller before its callee; a callee without its export, or with a new required field | Refused |
| Endless loops of calls that reject, panic or allocate | `fuel_exhausted` after 0.2 to 1.5 s of CPU time |
| Records of 4 MB; a sent reference change on one partition; 13 bad requests; other roles' tokens | Correct, but for the fourth defect below |
| From the linked module to the three, with data | **Impossible.** Entity types and effects belong to one module for good. The manual now says so. |

## Defects, all fixed

| Defect | Reproduction | Fix |
|---|---|---|
| A consumer lost fields that the cluster kept. Rows were decoded with their writer's schema, and an older writer preserves newer fields. | After a rollback and its reversal, the export had `audited: 14`, and the feed's last row had no such field. The manual described this. | Decode the later versions' fields too, when present. Decoding with all versions would reveal dropped fields. |
| The cursor file named its output by an absolute path. | In a moved directory, the output kept a partial line. A copy of the directory truncated the original's output. | A relative path. Only the original cursor file truncates an output that it leaves, and a new output must be empty. |
| A send that failed in a callee waited for its backoff, up to an hour, after the callee was corrected. | Two tests of the core | An activation expedites the retries of its callers too. |
| A query string that did not parse lost its `table` filter, and returned every table. | `table=provider/provider;x` | Refused |
| A callee's sends (ID, module and handler) went to the caller's feed tokens, and not to its own. | Found by reading; a unit test | A record names each send's module. |

## Two gaps of the simulator, closed

| Planted fault | Failures |
|---|---|
| A decider runs its own active callees | 9 of seeds 3000 to 3039, among them the fixed seed 3004 |
| A callee's intent gets the caller's code hash | Both new fixed seeds |
| A rejected call keeps its intent | Both |

## What remains

- Later versions come from the answering node's catalog. A node that has missed a whole deployment still omits its preserved fields.
- Callees' intents are simulated only without lost history, and `quorate check` has none.
- A callee that loops uses up its caller's fuel, and the debt is the caller's. Correcting the callee does not clear it; it ends within 64 s.
- The limits on depth, modules in a run and a table's 32 MiB were read, not tried.

Wrong guesses: that a send to a reference writer would run twice on one partition, where its attempt ends before it is recorded; that a query which passes the owner would
wait for the publication's lock; and that resetting a callee's memory, which costs no fuel, would let one run block a partition for minutes.
