# One gate after discarded history

## Problem

A restore or an accepted loss can discard a deployment whose `Module.Required` bars the earlier version. Each replica searched the archive for such
deployments, and refused the barred modules and their callers. That mechanism had eleven bug files and three open issues, and nearly all had one form:
one replica's search was partial. Its segment was damaged, its partition had not archived the activation or had only staged it, or the cluster had no gateway and so no hold.
The fixes added a second record of each deployment, a union of partial reads, and a search without a lower bound, which barred a module after every later cold start.

## Decision

Matching already reads the discarded entries of all partitions, and has a record for what it cannot read. So commands wait for matching, and no replica searches.
`paymenthold/command_gate.go` has the rule and its invariant.

| Question | Options | Choice |
|---|---|---|
| Which holds close the gate | Every hold; every manual hold; those whose cause discards history | The last. The first would add the listing's time to every power loss. The second would stop commands at an upgrade from protocol 3 (`earlier_protocol`), and after `lost_payment`, for which the archive has nothing to list. |
| What opens it | The release; the end of the comparison; a step of its own | A step. Commands must book lost payments before the release, and the comparison can wait days for a bank's statement. Protocol 5 cannot log that step, so each leader keeps it in memory. The end of the comparison was [no substitute](bugs/upgrade_during_hold_opens_gate.md). |
| How a leader learns of its own accepted loss | Another read of the archive in each process; the cold start's comparison | The comparison, which already listed the acceptances. The leader logs the result, so a new process needs no archive, and the rule that declined leadership during the search is gone. |
| How a peer learns of it | A record in the archive that all partitions read; the spread of the manual hold; the channel's confirmation | The confirmation, which each cold start awaits anyway. A record costs a further request after the confirmations, and the spread left 0.6 s in which a tester got [11 receipts](bugs/cold_start_hides_staged_deployment.md). |
| A new archive | Open the gate, since it lists no deployment; record the lost archive as unreadable history | The second. With the first, a barred version gave [1,057 receipts](bugs/new_archive_opens_gate.md). |
| A cluster without a gateway | A hold after every cold start; a hold only with a known cause | The second. The first would stop jobs at the upgrade of a cluster that once accepted a loss. |

A restore of the latest cut closes no gate, although it can discard an activation that some partition has archived. No payment of that version was stable,
and the old bar ended there with the automatic hold, without an operator.

## Cost

- All modules wait, also those without a lost deployment. A damaged discarded segment now stops commands until an operator acknowledges it.
- One node reads the discarded entries of all partitions before any command runs. Before, each replica read its own partition's. That time was not measured for a long discarded history.
- The lost decisions are listed only once each partition has archived its new epoch, so after such a restore commands also wait for a writable archive.
- An ordinary cold start has one more listing beside the comparison's other reads, and no search, which took up to 9 round trips after six epochs.

## A wrong guess

The first draft listed the accepted gaps beside the check of the archive's end. An operator's `accept-gap` between those two requests would pass the comparison
without its cause, so a read that follows a gap is repeated once.
