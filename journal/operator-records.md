# An action is acknowledged only with a replicated record

## Problem

A node answered an operator as soon as the record was on its own disk, and forwarded records once a second. A node that stopped
in that second and was then removed took acknowledged actions out of the audit trail. `TestAcknowledgedActionOutlivesItsNode` shows it.

## Options

| Option | Result |
|---|---|
| Replicate the record, and then act | A pause of partition 7 would wait for partition 0 and the control group. Rejected. |
| Wait for the control group only, and add the leaf later | A dead node's record would never get a leaf, and a reader's cursor would pass a record before it has one. Rejected. |
| Act, replicate, and then answer | Chosen. It changes no entry, so it also holds below protocol 4. |

The answer waits for two more commits. No timing was measured.

## Consequences

- An action that has taken effect can be answered with `outcome_unknown`. Every such route was already safe to retry.
- Nine routes can be needed while no record commits. They wait for the record until 2 s after their start, so that a healthy
  cluster has it before the answer, and then succeed without it.
- That wait also applied to failed actions, so 10,000 invalid requests in an outage took 2 s each. A failed action no longer waits while the last replication has failed.
- A client's retries during an outage each leave a record, so recovery actions have their own reserve in the spool.
- A partition with a full archive backlog refused the record's leaf, which would now have refused a backup during an archive outage. It admits the leaf.

## Independent test

On three real nodes, all seven acknowledged token creations were listed after one node's kill. With two nodes dead, a revocation and ten refused attempts were spooled on the third;
they were listed, each with a leaf, after its kill and a restart of all. Expired markers waited, `cluster bootstrap` on two of three nodes founded the cluster, the third joined later unaided, and a repeat was refused.

## Limit

The record of a recovery action or of an unacknowledged action is lost if its node reaches [no peer](bugs/operator_record_stays_on_dead_node.md), and is destroyed before the outage ends. No quorum existed that could have stored it.
