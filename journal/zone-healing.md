# Healing a lost zone

## Problem

A lost zone was a mass outage, so nothing moved. The manual's remedy, removing its nodes, rebuilt each group as 3 + 2. The zone with three could then commit alone,
and its loss would have lost receipts. So could the replacement of one dead node in a small third zone, with no operator involved. Meanwhile most groups ran on
three of five voters, and one reboot stopped them until an operator forced a recovery, because a cold start needs four machines.

## Options

| Two zones hold | Two zones in every commit | Tolerates next | Loss of a second zone | Verdict |
|---|---|---|---|---|
| 5 voters, 3 + 2 | No | Any two machines | Loses receipts | Rejected. `models/zones.pml` fails with `WITHOUT_NON_VOTER`. |
| The same, with a commit rule over zones | By a rule in the leader | Any machine, and 9 of the 10 pairs | Stops. Empty disks in the larger zone need a forced recovery. | Rejected on paper |
| 5 voters, one left in the lost zone | By placement | Any machine. A cold start needs all four. | Stops, and a cold start also needs the lost machine. | Rejected on paper |
| 4 voters, 2 + 2, and a non-voter | By placement | Any machine, and a second one after 2 s if the first was in the non-voter's zone. A cold start needs three. | Stops, and resumes unaided even with empty disks. | Chosen |

The commit rule tolerates more simultaneous failures. But the Raft library has no such rule, so the leader would have to withhold acknowledgements from it, and the rule's
mode would have to be part of each configuration. Every other count of a majority would have to be proved harmless or changed: digests, read checks, time floors,
signatures, and any attestation that bypasses the leader. With placement, all of them are right as they stand.

## The leader checks the zones too

The first design had only the control group obey the limit. But a group can be two targets behind, after a cancelled move that completed anyway. Its leader then
preferred to replace the dead voter, whichever zone the learner was in, and made three in one. The leader now never gives a zone more votes than the
target does (`WITHOUT_LEADER_CHECK` in the model). That cannot block a move: a zone that is full has a voter outside the target.

## A reboot while the zone is lost

| Option | Verdict |
|---|---|
| Cold-start with three of five | Loses commits if the rebooted disk is old and the silent two had them. |
| Drop both dead votes | Three voters, 2 + 1: one zone commits alone (`WITH_THREE_VOTERS`). |
| Heal sooner | Copies terabytes at every outage of a minute, and the copy itself takes longer than the delay. |
| Drop one dead vote | Chosen. It moves no data. |

With four voters a commit is on three, so any two disks hold it, and three tolerate an old one. The cold start's rule was "a majority plus one", which is only right for odd
sizes; it is now "one more than the machines that cover every commit". `models/recovery.pml` passes with four machines (900,956 states), and fails with two reporters.

The vote goes after a tenth of `replace_after`, not at once. A dropped voter must rejoin and be certified again before it counts, which would hurt exactly when
one zone returns as another fails. Groups of three keep their vote: two voters could not outvote a diverged replica.

## Slow and lossy zones

Liveness came from the nodes' reports, which a slow zone still sends. A zone is therefore also faulty while most of its votes are not current, and faulty rounds add up across short
recoveries. Learners do not count, or a returning zone would be lost again while it copies. One weakness remains: a zone that reports, has no vote left and is too slow to catch
up attracts up to four non-voters, and those groups have four copies until it recovers.

## Room

The control leader forgets all loads while a node is silent, because they mislead the balancing. Healing needs them just then, so it keeps its own averages.
A share of the disk as the reserve was rejected: a large disk that other data has filled would never heal a small cluster.

## What the simulator found

With the zone limit removed from the planner, three of eight seeds failed the invariant on commits, as they should.

A group stayed at four voters for good after a rotation of signing keys. Its leader had heard the non-voter's old key, and the followers its new one, so they refused the
membership. Only signers were asked again. The fault was older than non-voters, but a learner had lived for seconds. Each resend of the round now asks the added nodes for their keys too.

A simulated log keeps a few entries, so in one seed both remote survivors of a loss, trailing by three entries, needed a snapshot that only their leader could confirm. That is
the documented case for an operator, whom the simulator now plays there too. A real log keeps `log_bytes`.

One failure was the test's own: it expected service beside a region with a round trip of 2 s under protocol 2, where leaders stay.

## Measured

One run on a quiet 32-core machine: nine nodes, 65 groups, 10,000 claims/s, `replace_after` 4 s, region a killed (`quorate bench --scenario region --region-fault kill --lose a`), before leaders were placed by distance.
The 218 steps of the healing took 46 s, and the 268 of the return 32 s. The longest gaps were 628 and 309 ms. In 34 simulated returns, a partition lacked a leader for at most 135 ms, in a handover.
