# Applying every protocol, and serving only the recent ones

**Problem.** A node could lead a cluster at any of five protocols. So each mechanism outside the state machine had a variant for each earlier one: which fields a leader may log, which
requests a server refuses, which checks the leader makes in the state machine's place. Every new feature had to be combined with all of them, and the simulator spent
seeds on faults under protocols that nobody should run for longer than an upgrade.

**Rule.** A node applies every protocol, and proposes only 5 or later. The package comment of `internal/library/version` has the three steps on older data.

## Options

| Option | Why not, or why |
|---|---|
| Refuse older disks, and require the fifth release in between | The least code, but stored data must open directly. |
| Partitions wait until the control group has recorded protocol 5 | A node without a cached catalog would need the control group before it serves, in every cluster that an earlier release has created. |
| A node asks its peers for their versions before it opens its store | It needs a second, authenticated protocol for one start. A peer that is down gives no answer anyway. |
| **Each leader proposes at least 5, and the transport refuses peers below it** | Chosen. A lone new node is in no majority, so it changes nothing. The format of its directory waits for the control group's record. |

`quorate version` now prints the range that a build can run. Every release compares that range with its cluster's version before it restarts a node, so the released binaries themselves refuse the rolling upgrade.

## Where the plan was wrong

- **`upgraded_archive.go` stays.** It is about old disks, not about an old protocol: the first release creates its archive with the first segment. It was also broken for a direct start.
  It waited for a serving leader, and a cold start serves only after it has read the archive ([the bug](bugs/first_release_without_archive_never_serves.md)).
- **Deleting the first release's key scopes costs more than reviews of payments in flight.** Its stopped cluster has a cold start, so the unknown scope applies to the whole reconciliation.
  In the first test, all 1,670 payments after the upgrade needed review. `effects end-reconciliation` ends that, and is now an upgrade step. The alternative was to keep the evidence of the config's age in memory until the
  first entry. That keeps about half of the deleted code for one release's data, and fails whenever the config was copied. Neither pays twice.
- **Branches on a replica's state stay,** such as those on output commit. Followers, restores and the archiver see old state before the first new entry.
- **The simulator cannot produce old entries without old leaders.** Recorded logs would not do, because its artifacts stand for today's modules. It therefore lowers `node.Config.MinProtocolVersion` for a first phase without faults,
  and then restarts all nodes. Those entries have today's optional fields, so they cover the rules of applying and the change of protocol, but are not what a release wrote. `TestStoppedClusterOfProtocol*` replays what the real releases write.
