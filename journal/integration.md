# Integration

The node, the daemon and the end-to-end tests were written against the partition's interface before the partition
existed. This entry records what running them together found. All runs were on a shared 32-core AMD EPYC VM with
other work in progress, so the times are indications, not benchmarks.

The guess was that the tests would fail at the seams. They all passed on the first run. The defects below came from
repeating them under the race detector, from review, and from following the HTTP API with curl.

## Defects

### A closed port stayed bound

Two of the first four end-to-end runs failed with `address already in use` on a port that had just been reserved.
Both were under the race detector. Another test process taking the port was the obvious suspect, but reservations
exclude each other. The cause was in the same process: the check that a port is free opens a listener and closes it,
and a child that a parallel test forks in between holds that listener until its `exec`.

| A loop of 20,000 listens and closes, beside two goroutines that fork | Failed listens, two runs |
|---|---|
| As it was | 4,040 and 3,908 |
| Holding `syscall.ForkLock` for reading | 0 and 0 |

Retrying the check would have hidden the failure; the lock removes it.

### A partition's read fault crashed the process

The node did not pass `OnFault` to its partitions, so a disk fault during a query called a nil function instead of
starting a rebuild. No test with healthy disks reaches that line. A code review found it, and the simulator
reached it in one seed of four.

### A request that the active version refuses could run

A retry must find its receipt after a deployment has dropped one of its fields, so a request that the active version
refuses is encoded with another version, and the partition validates it after the dedup look-up. The binary form
omits zero values. A new command with `"note": ""` therefore ran although `note` was unknown.

| Option | Verdict |
|---|---|
| Encode zero values | A retry that omits an optional zero would hash differently, and get `id_conflict`. |
| Send the JSON to the partition | Five replicas would parse it, and the log would grow, for every command. |
| A flag, "only look up the dedup record" | Wrong during a rollout: a partition activates a version before the catalog calls it active, and must run its requests. |
| List the versions that accept the JSON | Chosen. Only commands that the active version refuses carry the list. |

The first version of this had a defect of its own. A client with an old catalog would leave out a newer version that
accepts the field again, and get a refusal for good. Clients and nodes now refresh the catalog before they send a list.

One case remains: a client whose catalog predates the deployment or rollback that dropped a field can still send that
field with a zero value. The command then runs as if the field were absent.

### The documented command ID was too old after a cold start

The shell function in the HTTP API page rounded its timestamp down to a second. Just after a cold start, such an ID
lies before the fence and gets `too_old`. It now has millisecond resolution.

## What was checked with curl

On `quorate dev --partitions 64`, one run each:

| Case | Result |
|---|---|
| SIGKILL of one node, then its command with a current, an old and a deleted data directory | Ready in under 0.7 s each time; at the end its root equalled a peer's |
| A write with three of five nodes paused, or killed | 504 for the first, then 503; each in 1.50 to 1.51 s |
| Restart of those three killed nodes | A cold start; ready 2.2 s later |
| `dev` on the existing directory | Serving after 2.0 s |
| The stub down, dropping replies, caching errors, limiting its rate, forgetting keys after 1 ms, slow, and declining | 55 payouts applied, none twice; their sum equalled `payout_issued_cents` |

On two cores the demo passed in 15.7 s, and the end-to-end tests in 82 s.
