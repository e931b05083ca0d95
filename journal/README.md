# Journal

Each file records one design decision: the problem, the options with their measurements, the choice, and what failed. A file describes the code of its time, and
the [manual](../README.md#documentation) describes the present. "Reverted" marks work that is wholly or partly not in the product; the file's first lines say which part.

[`bugs/`](bugs) has the cause and the fix of each bug, or the argument that no design can fix it.

## Execution and modules

- [execution-model](execution-model.md): Running ordinary Go deterministically
- [module-sdk](module-sdk.md): The module SDK and the claims module
- [module-calls](module-calls.md): Calls between modules (partly reverted)
- [module-fidelity](module-fidelity.md): Making a module's tests predict the cluster
- [module-features-review](module-features-review.md): Review of calls, reference tables and the change feed
- [reference-tables](reference-tables.md): Data that every partition reads without a lock
- [sends-and-deployment](sends-and-deployment.md): Sends, timers and changes of version
- [failed-sends](failed-sends.md): Failed sends, and each module's share
- [permanent-names](permanent-names.md): Refusing deployments that orphan data
- [unrepresentable-values](unrepresentable-values.md): Values that JSON cannot carry
- [node-memory-budget](node-memory-budget.md): One memory budget for a node
- [oversized-entries](oversized-entries.md): Entries whose work outgrows their input
- [host-work](host-work.md): Host work and a module's share
- [instruction-limit](instruction-limit.md): An instruction limit that grows with the input
- [package-state-check](package-state-check.md): Checking package state at run time
- [author-loop](author-loop.md): The author's loop, and resumable files
- [deployment-cost](deployment-cost.md): The cost of a deployment
- [claim-pricing](claim-pricing.md): Pricing claims by their service date
- [jobs](jobs.md): Visiting each row once, at a rate, through restores and moves in an index
- [read-log](read-log.md): Recording who has read what, outside the replicated state
- [jobs-review](jobs-review.md): An independent test of jobs
- [secondary-indexes](secondary-indexes.md): Declared keys, entries beside their rows, and pages merged from all partitions
- [row-expiry](row-expiry.md): Deleting old rows and effect keys without paying twice
- [checked-expiry](checked-expiry.md): Marks for dependents, the rows of unfinished payments, and keys with a date
- [index-snapshots](index-snapshots.md): One consistent cut for all reads of a query, without locks or repeats
- [indexes-review](indexes-review.md): A payer module from the docs alone, and an independent test of indexes and their tenants
- [expiry-transactions](expiry-transactions.md): One transaction for an owner and its dependents, and the steps of a partition with a backlog
- [one-scanner](one-scanner.md): One bounded cursor loop for every pass, with the ends of old steps
- [review-expiry-and-packs](review-expiry-and-packs.md): An independent test of row expiry, packs and the manual hold
- [payer-example](payer-example.md): The payer example
- [claim-id-case](claim-id-case.md): Claim IDs that differ in letter case

## Transactions and reads

- [placement-unit](placement-unit.md): The set of entities that no split separates, and the IDs of stripes
- [stripes](stripes.md): The design of striped entities, with its prototype and build order
- [spare-partitions](spare-partitions.md): Founding a group once in a running cluster
- [split-prerequisites](split-prerequisites.md): What a split still needs
- [channel-positions](channel-positions.md): Logging only the positions that a batch advances
- [commit-protocol](commit-protocol.md): The protocol of cross-partition commits
- [commit-comparison](commit-comparison.md): Linear commit against timestamp order
- [decider-receipt](decider-receipt.md): The decider's leaf is the receipt
- [stranded](stranded.md): Stranded transactions, and a slow leader
- [hot-provider](hot-provider.md): One provider that receives only cross-partition claims
- [execute-on-append](execute-on-append.md): Execution on append (partly reverted)
- [execute-on-append-review](execute-on-append-review.md): Review of execution on append
- [strong-reads](strong-reads.md): Strong reads beside execution on append (reverted)
- [session-time](session-time.md): Time within a session and between strong reads
- [busy-lists](busy-lists.md): Lists over busy rows do not starve
- [change-feed](change-feed.md): Publishing results and row changes to other systems (partly reverted)

## Effects and payments

- [later-payments](later-payments.md): Following an ACH transfer by look-ups, which events only trigger
- [effect-delivery](effect-delivery.md): Applying a payout once despite lost replies and changes of leader
- [output-commit](output-commit.md): Sending an intent only once the archive has its causes
- [later-payments-review](later-payments-review.md): An independent test of those payments and of tracing; lost payments and late returns
- [payment-policy](payment-policy.md): One function decides what happens to an intent
- [stable-decisions](stable-decisions.md): Operators' decisions are acknowledged once a restore keeps them
- [finished-keys](finished-keys.md): A payment hold that reads no old rows
- [manual-hold](manual-hold.md): One manual hold in place of automatic repairs of lost history
- [command-gate](command-gate.md): One gate after discarded history, in place of the bars of lost deployments
- [payment-matching](payment-matching.md): Payment matching after a loss of history
- [resumable-matching](resumable-matching.md): Matching that keeps its progress
- [key-scope](key-scope.md): Key scopes, and answers that settle
- [answer-attribution](answer-attribution.md): Which call a gateway's answer belongs to
- [failing-intents](failing-intents.md): Intents that fail by themselves
- [single-gateway-calls](single-gateway-calls.md): Single gateway calls
- [bulk-gateway-calls](bulk-gateway-calls.md): Bulk gateway calls
- [payout-results](payout-results.md): Applying payout results
- [declared-updates](declared-updates.md): One definition of a payout's result
- [result-rate](result-rate.md): What limited the rate of one partition's results
- [claim-cost-regression](claim-cost-regression.md): Why the fifth release made a claim dearer, and where the time goes

## Archive, backups and proofs

- [audit-leaves](audit-leaves.md): Cheaper audit leaves
- [audit-ledger](audit-ledger.md): The audit ledger and its archive
- [archive-identity](archive-identity.md): The archive's identity, and storage that counts as empty
- [archive-locations](archive-locations.md): An archive in three locations
- [archive-locations-review](archive-locations-review.md): Five faults of those locations, and what held on real processes
- [regions-review](regions-review.md): An independent test of regions, confirmed checkpoints and omitted positions
- [archive-cpu](archive-cpu.md): The archive's CPU time, and a follower as the writer of segments
- [archive-read-ahead](archive-read-ahead.md): Reading the archive ahead, for restores, replays and the feed
- [archive-requests](archive-requests.md): An interval of segments that follows the load
- [added-partitions-in-backups](added-partitions-in-backups.md): Backups and restores with a growing number of partitions
- [backup-retention](backup-retention.md): What maintenance must know before it overwrites or deletes
- [archive-packs](archive-packs.md): Packing old segments, and replaying from a backup
- [backup](backup.md): A consistent backup of partitions that exchange messages
- [incremental-backups](incremental-backups.md): Incremental backups that the nodes write
- [parallel-restore](parallel-restore.md): A restore on the new nodes
- [parallel-restore-review](parallel-restore-review.md): An independent test of that restore, and of incremental backups
- [restore-fence](restore-fence.md): Fencing a restore's predecessors, and halting on old disks
- [output-commit-review](output-commit-review.md): An independent test of restores under output commit
- [signed-checkpoints](signed-checkpoints.md): Signed checkpoints and the membership chain

## Replication and recovery

- [replica-recovery](replica-recovery.md): Recovering a replica whose disk may be an old copy
- [cold-start-comparison](cold-start-comparison.md): The comparison of channels after a cold start
- [cold-start-review](cold-start-review.md): An independent test of that comparison, of point reads and of handovers
- [restart-marker](restart-marker.md): Keeping a vote across a restart
- [stale-configuration](stale-configuration.md): A configuration from a history that no disk had
- [adopted-suffix](adopted-suffix.md): Positions in a suffix that a cold start adopts (reverted)
- [failover](failover.md): The gap after the loss of a leader (partly reverted)
- [region-loss-in-a-drain](region-loss-in-a-drain.md): Why the loss of a region took seconds during a drain of payouts
- [silent-voters](silent-voters.md): Snapshots while a voter is dead
- [rebuild](rebuild.md): Rebuilding and starting a large replica
- [retained-log](retained-log.md): Catching up at the cost of the absence
- [resumed-transfers](resumed-transfers.md): Continuing a snapshot after a restart of either end
- [catch-up-throttle](catch-up-throttle.md): Throttling catch-up and snapshots (partly reverted)
- [divergence](divergence.md): Divergence detection
- [value-checksums](value-checksums.md): Checksums on stored values
- [clock-guard](clock-guard.md): Keeping a wrong clock out of the log
- [fault-model-limits](fault-model-limits.md): Limits of the fault model

## Storage

- [storage-layout](storage-layout.md): Storage layout
- [storage-lifetimes](storage-lifetimes.md): Storing rows by their lifetime (partly reverted)
- [row-table](row-table.md): One table of rows, with an undo log
- [segment-store](segment-store.md): Append-only records in segments
- [confirmed-checkpoints](confirmed-checkpoints.md): A hash of the state, its histories, and a confirmed earlier state
- [table-filters](table-filters.md): A start and new keys that read no old rows
- [old-claims](old-claims.md): A new claim must not pay for old ones
- [state-size](state-size.md): A large partition and its rebuild
- [state-memory](state-memory.md): The state's memory, stalls and CPU (partly reverted)
- [large-state](large-state.md): A large state on five machines (partly reverted)
- [point-reads](point-reads.md): Cheaper cache misses and fewer rewrites
- [reads-and-storage-review](reads-and-storage-review.md): Review of committed reads, transfers and point reads (reverted)

## Network, placement and overload

- [transport](transport.md): Transport and request routing
- [node-identity-and-connections](node-identity-and-connections.md): Connections, clones and URLs
- [placement](placement.md): Moving replicas, and gossip at 300 nodes
- [zone-healing](zone-healing.md): Healing a lost zone
- [load-placement](load-placement.md): The first placement by load
- [partition-load](partition-load.md): Measuring a partition's load and busiest entities
- [leader-placement](leader-placement.md): Placing leaders by their work
- [hot-leader](hot-leader.md): Taking work off a hot leader (partly reverted)
- [removed-optimizations](removed-optimizations.md): Two optimizations that went, and two that stayed
- [leader-latency](leader-latency.md): Judging a leader by its commits and its node's delay
- [region-latency](region-latency.md): Latency across three regions
- [fifteen-machines](fifteen-machines.md): 50,000 commands a second on 15 machines in three regions
- [admission](admission.md): One bound for admission
- [admission-controller](admission-controller.md): The design of one admission controller for each node
- [overload](overload.md): Overload and failover
- [lock-waits](lock-waits.md): Who gets a lock, and who is refused
- [overload-fairness](overload-fairness.md): Who waits in an overload

## Clients and operations

- [client-protocol](client-protocol.md): The Go client's streaming protocol
- [overload-timeout](overload-timeout.md): The clients refuse excess load after a second
- [client-retries](client-retries.md): Retries in the Go client
- [four-clients](four-clients.md): Shared retry rules, the Python and Java clients, derived IDs, and batch backlogs
- [cold-start-too-old](cold-start-too-old.md): Why a power loss ended 475,000 commands as too_old
- [command-id-renewal](command-id-renewal.md): Renewing command IDs
- [typescript-client](typescript-client.md): The TypeScript client, OpenAPI, and the time of one request
- [config-files](config-files.md): Config files with one reading
- [caller](caller.md): The caller of a request, tenants and OIDC
- [caller-shares](caller-shares.md): Shares of a node's budgets
- [tracing](tracing.md): Trace context and handler metrics
- [tenants-review](tenants-review.md): An independent test of callers, tenants and OIDC
- [security](security.md): TLS, tokens, operator actions and upgrades
- [liveness-and-token-lease](liveness-and-token-lease.md): Liveness and the token lease
- [operator-records](operator-records.md): An action is acknowledged only with a replicated record
- [console](console.md): Web console
- [effect-search](effect-search.md): The console searches every partition for a command's intents

## CPU cost and latency

- [apply-cost](apply-cost.md): The cost of a command on the apply loop
- [apply-path](apply-path.md): The apply path, in place
- [command-cost](command-cost.md): The cost of a command with many partitions
- [entry-cost](entry-cost.md): The cost and latency of a log entry
- [guest-cost](guest-cost.md): The cost of a claim inside the guest
- [host-cost](host-cost.md): The cost of a claim outside the guest
- [call-and-fee-cost](call-and-fee-cost.md): The cost of calls and of loaded fees (reverted)
- [colocated-partitions](colocated-partitions.md): The cost of many partitions on one node (partly reverted)
- [hot-partition](hot-partition.md): The hottest partition with a distant quorum: execution on append, the window and its capacity
- [parallel-execution](parallel-execution.md): Parallel execution on a hot partition
- [engine-budget](engine-budget.md): The rewritten engine against its budget, step by step
- [engine-tuning](engine-tuning.md): Tuning the rewritten engine
- [engine-large-state](engine-large-state.md): The engine on a large state, and what its targets still miss
- [node-tick](node-tick.md): One tick for all the groups of a node
- [spare-followers](spare-followers.md): Waiting for no follower that the quorum does not need
- [short-path](short-path.md): The short path for an entry, and where the milliseconds remain
- [claim-tail](claim-tail.md): Which of a claim's milliseconds are waits by design (reverted)
- [wake-ups](wake-ups.md): Wake-ups, and the cost outside the apply loop (partly reverted)
- [background-tail](background-tail.md): The tail of dedup collection and of a drain
- [background-pacing](background-pacing.md): Pacing background work for the node (partly reverted)

## Measurements

- [protocol-5-cost](protocol-5-cost.md): What the fixes of protocol 5 cost the main job
- [where-the-time-goes](where-the-time-goes.md): A command's time at full size, by phase and by machine, and why the slowest were slowest
- [tail-at-full-size](tail-at-full-size.md): The causes of a region's slow loss, that table again after the changes, and what stands in the way of each missed target
- [baseline](baseline.md): The commit against which later versions are measured
- [load-generator](load-generator.md): Load generator and verifier
- [gateway-stubs](gateway-stubs.md): Several stubs, and several generators
- [steady-state-benchmark](steady-state-benchmark.md): A benchmark of the steady state
- [interfaces](interfaces.md): Timing the other interfaces
- [peers](peers.md): Comparing with other systems
- [peer-comparison](peer-comparison.md): Comparison with 10794c2 and PostgreSQL on 12 cores (partly reverted)
- [scale](scale.md): Runs on separate machines
- [cluster-runs](cluster-runs.md): Protocol 2 on 300 machines (partly reverted)
- [five-machine-latency](five-machine-latency.md): Latency on five machines, against the floor and `10794c2` (reverted)
- [earlier-cluster-runs](earlier-cluster-runs.md): Earlier runs on separate machines
- [earlier-measurements](earlier-measurements.md): Earlier measurements on one machine
- [superseded-figures](superseded-figures.md): Figures of builds before the present one
- [final-check](final-check.md): The last check of protocol 4
- [final-check-5](final-check-5.md): The last check of protocol 5

## Verification

- [simulator](simulator.md): The cluster simulator
- [combined-seeds](combined-seeds.md): Combining features in the simulator and the checker
- [model-checking](model-checking.md): Models of replica recovery and cross-partition commit
- [restorable-cut-invariant](restorable-cut-invariant.md): Checking that no output lies beyond the restorable cut
- [promise-check](promise-check.md): Checking the guarantees on real processes (partly reverted)
- [fault-catalogue](fault-catalogue.md): Every fault on real processes
- [store-review](store-review.md): Looking for losses in the rewritten stores and apply path
- [power-loss](power-loss.md): Power loss on real disks
- [integration](integration.md): What the first run of all components together found
- [core-review](core-review.md): Review of the state machine and the partition
- [data-loss-review](data-loss-review.md): Review of the fixes for lost data and wrong payments
- [payment-gate-review](payment-gate-review.md): An independent test of the payment gate
- [changed-tests](changed-tests.md): Tests that were changed after they failed (partly reverted)
- [untried-leads](untried-leads.md): Verdicts on suspected bugs, and those that nobody has tried
- [reproductions](reproductions.md): Reproductions that do not pass as written
- [ci-scheduling](ci-scheduling.md): Scheduling CI

## Structure of the code and the manual

- [core-components](core-components.md): Components of the state machine
- [serving-only-recent-protocols](serving-only-recent-protocols.md): Applying every protocol, and serving only the recent ones
- [component-packages](component-packages.md): Components as packages, and named protocol rules
- [replica-structure](replica-structure.md): Components of a replica (partly reverted)
- [method-limit](method-limit.md): Keeping types below 70 methods (reverted)
- [tuning-constants](tuning-constants.md): Counting tuning constants (reverted)
- [manual](manual.md): Shortening the manual
