# An independent test of callers, tenants and OIDC

A model that wrote none of [that code](caller.md) read it, and ran three nodes with four partitions as real processes. The cluster began at `9722a29`, was mixed, then
upgraded and finalized. It had the claims module, and two modules written from the manual that call, send and set timers. The passing runs used `508e6e39` with the first fix below.

## Found

| Fault | Cause | Fix |
|---|---|---|
| After one forbidden call between modules, replicas diverged. All three then differed, and the partition stopped. | The refusal recorded the callee's code hash but counted no call, and only a counted call made the next run reset the list. The hash entered later leaves. A node's partitions share workspaces, so each replica had it in other leaves. | Every run resets the list. `TestRefusedCallLeavesNoCalleeInTheNextLeaf` failed without that. |
| `feed read` was `forbidden` for a tenant, whose feed is open. | It took the partitions from the status. | It uses the cluster's description. |
| A restore takes the issuer from the backup, even one that was replaced since. Found by reading. | The configs are those of the backup. | It is now kept only with `--keep-tokens`, like the client tokens. |

The state machine's tests had a refused call, but no check of the next leaf. The simulator makes no refused call.

## What held

| Subject | Tried |
|---|---|
| Isolation | With a cluster token and an OIDC token, through each node: another tenant's commands, queries, retries, claim IDs, calls, sends and timers; every closed route; the proof of every leaf; the feed. No answer had the other tenant's marked names or amounts, and its rows did not change. |
| The binary protocol | A repeated tenant field, a wrong home, a caller in the request, and a request for a proof were refused. |
| Callers | Each verified proof, and the tenant's feed, named the true caller. A timer that was set before a backup ran in the restored cluster with its caller. |
| A deployment of, and a rollback to, a version without a tenant field | The handler closed. Only its own tenant got a retry's receipt and the proof. |
| A restore with `--keep-tokens` | The same checks of isolation. Retries kept their receipts. |
| OIDC over https | RS256, PS256 and EdDSA were accepted. Expired and future tokens, other audiences and issuers, wrong signatures, `none`, HS256, and missing claims got 401. |
| Old and mixed builds | Tenants' tokens and modules with `RequireRole` or `GetCaller` were refused. A `RequireTenant` that an old leader had deployed applied after the upgrade. |
| The command line of `9722a29` | `submit`, `query`, `feed read` and `token rotate` work after `finalize-upgrade`. Old leaves verify with both builds. Its `audit verify` and `audit proof` refuse new leaves, which is an upgrade step. |

Not tried: a real identity provider, the TypeScript client, a cold start with old disks, and load.
