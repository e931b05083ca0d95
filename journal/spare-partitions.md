# Spare partitions

## Problem

A split copies its parent into children that already run. Other systems create a child in the entry that splits, and have had years of bugs in which a replica meets the child first.
So a running cluster must gain empty groups. Until now every group was founded at the first start, where a bootstrap marker proves that a node has never run.

A group that is founded twice has two histories. A node cannot tell from its disk whether it has taken part in a group: the disk may be empty or old, and so may its cached catalog or a peer's.

## Options for the permission to found

| Option | Result |
|---|---|
| A founder creates the group when its catalog names it | Unsafe. With an old disk and an old catalog, it returns as a complete, new replica after it has acknowledged entries. `TestOldCatalogFoundsNoSpareAgain` shows the case. |
| The addition names each founder's process | Safe in one step. But if most founders restart between the entry and their first write, no process may ever create the group, and children need consecutive IDs. |
| Founding again under an incarnation number | Replicas of the older incarnation must delete themselves, which is a second way to lose a group's data. |
| **Two logged states, and a confirmed catalog** | Chosen. A process creates a replica only if a confirmed catalog, in its own lifetime, says that the group has not started. No replica gets a message before it has. |

The chosen rule needs no change in package `replica`: a founder uses the same `Create` as at a first start, and a late one is a node with an empty disk.

The start first waited only for the running founders. One that was merely restarting then counted as a lost disk, and with three replicas one further fault would have stopped the group. It now waits for each founder that is not dead.

## What a spare must not delay

Each of these counted every group, and would have let spares affect payments.

| Place | With 56 spares beside 8 partitions | Now |
|---|---|---|
| A sample is stable once every partition has published a position | One dead spare stops all payouts | Only the partitions of the table, and those that the sample names |
| The interval of segments grows with the partitions | 12 s instead of 2 s | The table's count |
| The gateways' coordinator needs a majority of all replicas | The loss of new nodes that hold only spares leaves 5% of each limit | Spares have no votes |
| A node is ready once each hosted group has a leader | One dead spare takes its nodes from the load balancer | Ignored |
| A cold start compares its channel with every partition | A spare waits for good for peers that do not know it | It has no channels |
| A cold start holds payments until matching releases them | Matching never visits a spare | It has no hold |

## The restart marker

The marker's cells had fixed offsets that followed from the partition count. Sizing it for 2,048 partitions would take 2.4 MB of tmpfs for each node, instead of 12 kB with 8 partitions.
The file now grows by blocks after its old layout, within one mapping of the greatest size. An earlier build finds its records where they were.

## What the simulator found

- During a region's outage, the proposal used the running nodes, and so gave the new group a majority in one region. Seeds 17000005 and 17000010 reported a commit that no other region had. An addition now waits for the region.
- A rollback of the disks to different moments can leave the control group with a started spare, and every founder with an empty disk (seed 16000004, before these seeds lost that mode). That is a lost group like any other, and needs a restore.

## Figures

| | |
|---|---|
| 56 spares on five simulated nodes, from the addition until all run and the last has archived | 1.0 s |
| The same on five processes under load, with two nodes killed meanwhile, until each has a verified proof; one run on a busy machine | 3.8 s |
| That test's time until all payouts are verified with two nodes dead, with most of those spares leaderless and without any spare; one run each | 22.0 s; 22.9 s |
| The same after a cold start of the other three nodes | 32.7 s; 32.6 s |

The last two rows had a gateway timeout of 10 s.

## Limits

- If the control group loses an addition that the archive has, as after an accepted loss, further additions are refused until a restore. Nodes keep such a spare running until they restart, and its data afterwards.
- A spare of three replicas whose founder dies for good before the first epoch needs a forced recovery, as does any group of three after a cold start.
- The control group checks the form of a membership, but has no trust root with which to check its signature. The tool that signs checks that it has the cluster's authority.
