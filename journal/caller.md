# The caller of a request

## Problem

A trial by a model that acted as a new user changed clinic B's bank account with a token that was issued for clinic A. A token's narrowest scope was a module, no proof
named the sender of a command, and 40,000 clinics did not fit in 4,096 tokens.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is a tenant checked? | On the node that authenticates; or on the home, in apply | The home. A node's catalog can precede a rollback to a version without the tenant field. The price is one log item for a forbidden command, which the tenant's rate bounds. |
| Where does the caller travel? | In `Command`; or beside it, in `Request`, `Item`, `Attempt`, `Send` and `Intent` | Beside it. A node of the last release passes a client's unknown fields of a `Command` into the log, where only upgraded replicas would read a forged caller. |
| How is a token's tenant stored? | A field of `Credential`; or in each role, `submit@r05/P1` | In the roles. An earlier release ignores a new field, and drops it when it writes its token file, which would leave an unrestricted token even after that node's upgrade. Code that knows no tenants finds no role in the qualified form. For the same reason a tenant's request is forwarded in a field that an earlier release does not read. |
| Who gets a retry's answer? | Store the tenant in each dedup record; give each tenant its own IDs; or authorize against the version in the receipt | The version in the receipt: it adds no byte to a week of records, and works after a rollback. With separate IDs, a service's retry of a tenant's command would run it twice. The price is that a tenant's own request with another's ID gets `id_conflict`. |
| What does the leaf hold? | A digest; or the caller itself | The caller. A digest needs the caller stored beside the leaf and a new member in the proof, which released verifiers refuse just as they refuse a new section. A participant's leaf omits it: its decision binds it, and the leaf stays within four blocks of SHA-256. |
| Do requirements apply to calls and sends? | No; all rules; or only what the handler declares | Only what it declares. Without any check, an open handler that sends to a guarded one bypasses its role. With all rules, a tenant's command could not reach a hidden handler. |
| How does a guest read the caller? | In the input of every run; or by a host call | A host call, so a module that does not ask pays nothing. The claims module does not import it, and deploys on a mixed cluster. `RequireRole` links the import on purpose: a control leader of the last release, which would ignore the roles, then refuses the module. |
| Which OIDC code? | `coreos/go-oidc` whole; or its verifier with our own key set, on `go-jose` | Our own key set. `RemoteKeySet` fetches again for every bad signature, and never otherwise, so it can be made to flood the issuer, and keeps a withdrawn key. |
| How is a flood refused? | Fair queues in each partition; a bound on requests in flight; or a rate on each node | A rate, at the node's edge. The first two still let a flood fill the processors. Only the rate was built. The existing fairness orders the calls of one Go client, and knows nothing of other clients. |

## Cost

`BenchmarkApplyWithCallers` applies the standard workload on three followers in 200 alternating turns, on a busy machine. The tenants' subjects have 41 bytes. Figures are for one claim with its payout on one replica, in two runs.

| Callers | CPU time, µs | Entry bytes | Bytes written to the store |
|---|---|---|---|
| None | 22.5; 20.5 | 330 | 1,454 |
| One service | 22.7; 21.0 | 336 | 1,515 |
| 40,000 tenants | 22.8; 21.2 | 392 | 1,644 |

That is 0.2 to 0.7 µs on each replica. With 40,000 tenants an entry of 20 commands rarely repeats one, so interning then saves nothing. A table across entries would, but
no entry could be read without its predecessors. The written bytes are the copies in the entry, the leaf, the intent and a transaction's hold and message.

`BenchmarkVerifyToken`, with 40,000 ES256 tokens: 87 and 96 µs for a token's first use on a node, and 1.1 µs for each later HTTP request. A stream checks its token once for each batch, without hashing it.

## A flood

`BenchmarkTenantFlood` has three nodes and four partitions. 199 tenants send 500 claims a second over HTTP while one client ignores every refusal. These are nine alternating runs of 4 s on a busy
machine, in which the nodes and both kinds of client share four cores, so the flood's own client delays the others too.

| Flood | Accepted a second | Others' p50, ms: median (range) | Others' p99, ms | Others refused |
|---|---|---|---|---|
| None | | 2.4 (1.4 to 3.7) | 11 (3 to 36) | 0 |
| A tenant's Go client, to one node | 1,050 | 2.3 (1.5 to 6.7) | 11 (5 to 39) | 0 |
| A tenant's 768 HTTP connections, to three nodes (six runs) | 3,100 | 5.8 (4.4 to 29) | 51 (17 to 150) | 0 |
| A Go client without a tenant, so without these limits | 20,900 | 11 (7.6 to 20) | 166 (140 to 232) | 17 to 19% |

With a fixed delay of 100 ms before an HTTP refusal, the nodes refused 4,200 to 7,200 requests a second, and the others' p50 was 3 to 16 times that without a flood. A random delay of
100 to 500 ms gave 2,100 to 2,600 refusals, and 2 to 8 times.

On a 32-core machine with no other work, still with the fixed delay, the others' p99 in three rounds was 2.8, 3.3 and 4.2 ms without a flood; 4.4, 4.2 and 4.4 ms beside a tenant's Go client; and 71.5, 10.8 and 7.6 ms
beside its HTTP connections, whose first round also opens them. The HTTP flood raised the p50 from 1.4 to 2.4 ms. Without a tenant, the p99 was 145, 138 and 148 ms, and 18% were refused.
So a flood no longer gets the others refused, but one over HTTP still delays them somewhat.

## What went wrong

- The stream's check of a batch read every length-delimited field as a request, so it refused the new field with a renewed token. A test of the Go client passed anyway, because it reconnected.

## What remained

[Shares](caller-shares.md), [debts of callers](bugs/tenant_exhausts_module_fuel.md), [stored keys](bugs/oidc_keys_only_in_memory.md) and [one parser of claims](bugs/oidc_claim_names_ignore_case.md) came later.

- The limits count requests, not fuel. A tenant's long runs throttle their module for all its callers.
- A node keeps the issuer's keys only in memory, and a single OIDC token cannot be revoked.
- Queries are not logged, so no record says who has read what.
