# One manual hold

## Problem

Payments used to precede their history's archiving, so every restore could lose some. Matching repaired that unaided, with a rule and a record beside the ledger for each thing
that lost history might have done: resolutions, pauses, discards, key scopes, timeouts, gateways and required versions. Each test of those rules found another second payment.
With output commit an ordinary restore loses no payment, and the remaining losses are rare and mostly chosen by an operator.

## Choice

Every known or detected loss begins the same hold on all outboxes. It has three stages, stored in each outbox: comparing, awaiting the release, and releasing.
A stage counts only for the epoch and peer fence at which it was logged, so any cold start withdraws a release without a further rule.

| Question | Options | Choice |
|---|---|---|
| Where does a cause live? | A log entry before the first segment; the restore's marker and the archive's loss record | The latter. A consistent cut can end between an epoch entry and the entry after it. |
| How are lost decisions found? | Separate records; the restore's report; the discarded segments, read during the hold | The segments. They also cover an accepted loss and a second restore. |
| Are they applied again? | Yes, as pauses were; only listed | Listed, because `--until` may be meant to undo one. A resolved key is also marked. |
| When do handlers run? | At once, behind a check of required versions; after the release | After the release. The check could not see a deployment that a new archive lacks (`restore_activates_unbooking_version`). |
| What if a handler's commit is lost after another partition's release? | Order them by the position vector; wait until the releasing stage is stable everywhere | The wait. The partition that loses a handler's commit then still has its hold. |
| What about held intents? | Decline or send, as the module says; review all | Review all. `resend` is refused for the entity of a lost payment, which costs the claims example a reissue where `SendsHeld` used to send. Without `SendsHeld` it is also refused for the effect's held intents of [other entities](changed-tests.md). |
| Does a resubmitted key reach the handler? | Yes, and decline the intent; no | No. Without automatic declines, the handler and the callback would both book it. |
| Bulk resolution | By filter; from a listed file | A file, whose revisions the operator has read. |

An automatic release also ends the reconciliation, since the listing has shown that no lost command paid. Otherwise a gateway without a look-up would send every intent to review after its key retention.

## Statements that replace each other

Each new statement invalidated the pass over the previous one, so frequent ones prolonged the hold without end. The simulator showed it at seed 8000340, and its operator was then made to wait 20 s.
A queue on the node does not cover statements sent to several nodes. Refusing until the comparison ends blocks for good if that node restarts. A fixed timeout fails for a long comparison.
So the lowest held partition reserves a statement for 10 s, and doubles that with each replacement. The simulator's operator no longer waits, and uses any node.

## Lost decisions that keep the hold

At first every lost decision was only listed. Each of these cases can then pay twice, if the operator overlooks one line.

| Lost | What a release then allowed |
|---|---|
| A gateway that was added after the cut | Its payments are in no configured listing, so no module books them, and a resubmitted command pays again. |
| `resolve applied`, with its command | The mark stops the same key, but the module does not know of the payment, and can pay for the same things under another key. The record also lacked the body that a statement needs. |
| A deployment with `Module.Required` | The earlier version accepts a lost payment without booking it, and gets it only once. |
| A discard | The blocked send runs after a later deployment, when no hold reviews its intent, although it was settled by other means. |
| A pause, or a reduction of `key_retention` | Payments resume against the operator's decision; a retry trusts a key that the gateway has forgotten. |

| Option | Verdict |
|---|---|
| Require an acknowledgement of every decision | Rejected. Most are harmless, so `acknowledge --all` would become a habit. |
| Apply them again | Rejected, as above. |
| **A restriction is an open record until the cluster shows its remedy** | Chosen. It reuses the open state, so the log gets no new step. |

A deployment is compared with the partitions' active versions. The catalog names a version before the partitions run it, and a handler could run in that interval.
Settings need an acknowledgement. My first version closed their record once the matching node's config had the gateway; a leader that was not yet restarted would then have had no hold for it.
The leader logs the intent's body with `resolve applied`, since the lost segments have the command but not the intent.

Below protocol 4 this build acknowledged a decision at its commit and wrote no record, so a restore could lose it without a trace. It now waits for the partition's own segment.
The records that the third release wrote instead are read again. They do not show whether the entry was kept, so a discard from just before the cut needs a needless acknowledgement.

A new or old archive shows no decision. There the release itself is the operator's attestation.

A second reader found four ways around the rule, each by reading, and each now has a test in `partition/open_decision_test.go` that fails without its fix.

| Case | Cause | Fix |
|---|---|---|
| A decision was not listed at all | Every archived entry below the fork's first index counted as kept, but an old disk can have uncommitted entries there | [Compare the entries](bugs/decision_under_uncommitted_entry.md) |
| A lost pause counted as resumed | The retry of an earlier resume has a later entry, although it has no effect | A resume counts only if its entry has its leaf. Dating it by its operation ID was tried first, and trusted a clock that may lead by 1 s. |
| An acknowledgement outlived a cold start | The record's key had the greatest epoch ID, which need not be that of the partition with the cold start | The key has a digest of all of them |
| A second gateway's handlers ran despite unreadable history | Only the first gateway recorded it, although it can hide a deployment | Every gateway records it |

A fifth needed configs that differ. A node that has the lost gateway opens no record for it and relies on its hold, but a leader derived holds only from its own config.
A leader without the gateway thus paid once the other gateways were released. It now also holds every outbox with a logged manual hold, and refuses to end that comparison, since it lacks the gateway's `request_timeout`.
A check in the matching pass was rejected, because the leader can change after the release. Opening the record always would need an acknowledgement although every config is right.
The cost is that a gateway cannot be removed during its manual hold. `TestLeaderKeepsTheManualHoldOfAGatewayThatItsConfigLacks` fails without the fix.

## Wrong guesses

- The mark of a lost resolution seemed to be needed on every partition, since a resubmitted command can have another decider. An intent is stored with its entity, which is part of its key.
- A listed key with a pending intent of the same body seemed harmless. If that intent was emitted during the hold, only lost history can have paid it, so it reveals an old copy too.
- Reopening records seemed removable. A loss can still keep a closed record on partition 0 and lose the handler's commit on another, so a short form of it stays.
