# Limits of the fault model

## The problem

Fourteen open bugs had each been narrowed several times, and never closed. Each narrowing added a rule, and some caused regressions.
Their files in `bugs/` argue that no complete fix exists. A model that had written none of those arguments checked them by reading; it ran no new experiment.

## The check

An argument stands if it gives two executions that the deciding node cannot tell apart, and a promise that forces its action in the harmless one.

| Name | The harmless twin | The promise that it forces | Verdict |
|---|---|---|---|
| `K1` | An archive outage | Receipts never wait for the archive. | Stands. Output commit keeps those commands from paying. |
| `K5` | A cluster destroyed when the copy was made | A restore works after a total loss. | Stands for one archive location. |
| `K2`, `unrecorded_pause` | A power loss when the copies were made | Payouts resume unaided after one. | Stands for one location. |
| `resubmission_after_new_archive` | A first submission | New claims are paid. | Stands. Only the operator knows of the payment. |
| `K4` | A correct boot at that time, or a long outage | A cold start needs no operator. | Stands. A command that has paid is now archived, so its loss halts the partition. |
| `K6` | A short pause, and a leader that died before the command | A minority may fail. | Stands for majority quorums. |
| `K14` | The other partition is merely down. | Other partitions continue. | Stands. |
| `K21` | Here the power loss is harmless, and its twin is a rollback. | Transactions are atomic. | Stands, as a choice of safety. The archive lacks the newest entries, so its check cannot replace the peer. |
| `K16` | A proof saved under that membership | Saved proofs verify offline. | Stands. |
| `K17` | A restart behind a one-way partition, or a new address | Such a node rejoins. | Stands. |
| `K8` | None: it is the definition of a protocol version. | An upgrade can be rolled back. | Stands. |
| `K26` | A proposal that commits late | A refused attempt never runs. | Stands for the existence of such answers. Their number is a matter of overload control. |
| `revoked_token_after_split` | Dead control replicas | Commands continue without the control group. | Stands. The revocation reports its failure. |

## The choice

The fault model states each limit once. Their tests call `knownbug.ExpectLimit`, so a change that moves a boundary is noticed. They get no more special cases.
An archive in several locations should remove `K2`, `K5` and `unrecorded_pause` for the loss of any one.

## A later pass

| Name | Result |
|---|---|
| [`K1`](bugs/K1.md), [`K4`](bugs/K4.md) | Narrowed, because a cold start now waits for the archive. The clocks of one node's neighbors were not attempted. |
| [`K6`](bugs/K6.md) | Narrowed by the node's own wall clock. |
| [`K17`](bugs/K17.md), [`revoked_token_after_split`](bugs/revoked_token_after_split.md) | Narrowed by records in the archive, which both arguments had not counted as an input. |
| `K16` | Not attempted. The verifier needs another input, which would be a new feature. |
