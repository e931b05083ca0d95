# The cluster simulator

## Problem

Packages had their own fault tests, with stand-ins for their neighbours. Nothing ran transactions, recovery, the
executor and the router together under faults, in a form that a seed replays.

## Choices

- **Real Wasm, stand-in artifacts.** A 16-byte artifact with the real manifest travels through the logs, and the loader
  maps it to one shared program. Handler invocations were 4% of a CPU profile, so native handlers would gain little.
  Allocation was 24%, and the rest was flat. A seed costs about 0.6 s of CPU.
- **A commutative model, not a linearizability search.** Deductibles are zero or never met, so the state is a sum over
  the executed claims, and each read has a lower and an upper bound. The price: it does not check the order of claims.
- **The audit tree decides what was executed.** That settles every unknown outcome, also past the dedup retention.
- **Coverage extends the seed range.** Any change to protocol code changes what each seed does, so a list of seeds chosen
  for rare steps would go stale at once.

## What it found

One product bug, which a code review found at the same time: the node did not pass `OnFault` to its partitions, so a read
fault outside `Apply` was a nil call. After that fix, 10,000 consecutive seeds passed.

Two bugs of the harness looked like violations:

- 5 of 400 seeds reported lost receipts or impossible reads after a rollback. My first guess was a delayed response from
  the discarded history. In fact a negative duration moved simulated time backwards.
- 1 of 1,000 seeds read a member before its enrolment. The session had an empty token, so the answer was right. Sessions
  now begin with the positions of the setup.

The first 400 seeds reached `clockguard.disagreement_detected` 4 times and `storage.reset_log_to_state` twice. Two added
faults, a wrong clock at boot and repeated power loss during recovery, raised that to 5,204 and 548 in 10,000 seeds.

## Planted bugs

Each was enabled alone in a copy of the tree, on seeds 0 to 49. With none enabled, all 50 passed.

| Bug | Failed seeds | Caught by |
|---|---|---|
| Acknowledge before the sync | 16 | A corrupt log without an injected corruption (12), P1 (2), P5 (2) |
| Skip the dedup floor | 25 | P2, a second receipt (14); an unexpected rejection of the second run (11) |
| Skip the fence | 5 | P2, a second receipt after a rollback |
| Unlock after 1 s | 3 | P4, a read of part of a claim (2); P5 (1) |
| Read without ReadIndex | 8 | P5: a session lost without a rollback (7), a read out of bounds (1) |
| Trust an old disk: cold start with a bare majority | 11 | P5, a session lost without a rollback (10); P1 (1) |
| A new effect key on each leader's node | 40 | P3 (39), P4 (1) |
| Send intents at admission, before the commit | 47 | P3, an intent of an uncommitted claim |
| Ignore session tokens in reads | 5 | P5 |
| Refuse a request that is already in the log | 14 | P7 |
| Ignore a channel mismatch | 3 | A node stops without an injected fault |
| Reuse attempt numbers after a cold start | **0** | **Not caught in these seeds** |

The last one needs the home to lose an attempt that its decider keeps, over three partitions. Only 10 of the 50 seeds roll
back unevenly, and no fault aims at that window. A later check of the invariant itself catches it ([fault catalogue](fault-catalogue.md)).

My first version of the sync bug ran the waiters before the log's synced position had advanced. No cluster ever started,
which showed nothing about durability, so I replaced it.

## Faults and checks under protocol 2

| Area | Faults |
|---|---|
| Process | Kill and shutdown, with or without the restart marker; restarts of a bare majority or of all nodes; a kill while two nodes lag; pause; stalled loop, an apply loop for up to 4 s; a cold start without one running node; power loss of one node, during its recovery, or of all nodes right after a receipt |
| Log | In every seed, a leader's executed entries cannot commit while it gets claims, reads, channel messages, reservations and stage requests, and are then truncated or committed by its successor; a deposed leader resumes with a read and old acknowledgements |
| Disk | Wipe; old copy, also with only lagging peers in reach; flipped bit; truncation; slow; stuck; full |
| State | Corrupt rows on one replica, the leader too, also while a follower needs a snapshot, a replica moves, or a node is paused, slow or cut off; handlers that use globals, time or randomness, loop, or exhaust memory |
| Processors | Another program loads each machine in turn, so that gateway calls are delegated, and leaders and replicas move by load |
| Placement | In some seeds with spare nodes: balancing; a drain; a node that returns after its replacement, also with an old disk or into a cold start; power loss of all nodes between two sets of voters |
| Network | Loss; reordering and delay of up to 3 s; duplication, except of forwarded requests and responses; full, one-way and partial partitions |
| Clock | Steps of 1 s to 3 days on one node or all; a wrong clock at boot |
| Gateway | Outage; dropped replies; latency; rate limit; cached 500s; delayed calls; a new credential on each node in turn; status 200 with a page or a refusal; keys that always fail; results proposed twice |
| Archive | Outage, in which a failed write may still take effect; writes that complete up to 4 s late; an empty mount point, also between a writer's check and its write |
| Load | Bursts; deployments, each sent twice |

| Promise | Check |
|---|---|
| P1 | Every claim with a receipt was executed. |
| P2 | A claim has one receipt and one leaf. One that a rollback discarded entirely does not run again. |
| P3 | Every gateway call belongs to an executed claim, has that claim's only key, and pays at most once. Callbacks match the gateway's log. |
| P4 | The final state equals the model's. No read sees part of a claim. An attempt number names one command. Partitions that halt after a rollback have served nothing since. |
| P5 | A read includes what was acknowledged or read before it, by any client or by its session, and nothing that was not executed. |
| P6 | Every receipt has a valid proof and names deployed code; every 16th proof is also verified up to the trust root. No replica diverges unless it was corrupted; then no process ends, every query is checked, and its rows end equal to another's. All replicas have the same root, and so has a replay of the archive. No deleted leaf is missing from it. |
| P7 | A running node answers within 2 s. A claim whose attempts were all refused was not executed. |
| Release | As it leaves, no receipt, token, status, root, stage answer, channel batch or archive segment, and no intent or reservation that an executor sees, goes beyond the committed rows. A read of one family matches the log at its token. |
| Sends | Each statement equals its account, money is conserved, no hold is left or expired early, and the count of sent commands that ran is exact. |
| Calls | Each wallet and book equals the sum of the committed orders, no query sees part of an order, and proofs name both callees. A decider runs the versions that the home has selected. A callee's intent is paid at most once, and has one callback. |
| Liveness | Within 3 simulated minutes of the repairs, no lock or intent is left and new claims succeed. |
