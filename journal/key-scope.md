# Key scopes, and answers that settle

## Problem

An independent check of `10794c2` paid twice: the gateway kept keys apart by credential, one reply was lost, and the
credential changed. The look-up under the new credential found nothing, which authorized a send. The same check had a
maintenance page with status 200 booked as settled. `TestPayoutIsNotRepeatedAfterThePasswordInTheURLChanges` and
`TestOnlyAnswersThatSaySoAreSettled` reproduce both on real processes.

## Where the scope is recorded

| Option | Verdict |
|---|---|
| Each node remembers its previous config on disk | Misses a leader on another node, and a replaced disk |
| A scope in each intent, or in each reservation | Light load sends without a reservation, so this adds a commit to every payout |
| **One scope in each outbox, and the last sequence that may have been sent before it** | One commit for each change and partition, and none for a payout |

A deposed leader sends only what a prefix of the log has reserved, so the sequence also covers its late sends. The
leader that sees a file change knows more than the log: an intent that got only 401s is sent under the new credential.
Its successor would move that intent to review.

A leader makes no send between proposing a change and seeing it commit. Otherwise a file that changed from A to B and
back would let it send under A beyond the sequence in the proposal.

The fingerprint is in the log and the archive, and a URL's password may be weak, so it is PBKDF2 and not a plain hash.

With the rule disabled, 3 of the simulator's first 60 seeds failed; two reported a claim paid twice. Its credential fault runs only
in the mode that loses no data, because a restore can lose the record of a scope together with the payments made in it.

The listing that follows a restore has the same fault: under a new credential it is empty, which would release the payment hold.
It is therefore refused if the outbox records another scope, and the operator supplies a statement.

## Sends under protocol 1

`10794c2` stores no gateway config in its log, state or archive, so nothing shows whether an upgrade also changed a credential.

| Option | Verdict |
|---|---|
| Assume that it did not | Pays twice when an upgrade moves a password from the URL to a new token file |
| Look up a payout that the predecessor settled, as proof of an equal scope | Not built: it needs each intent's terms, and has no payout to use after an outage or a full restart |
| Review, unless the operator creates a marker file (`55feb66`) | An upgrade by the released docs moved payouts to review. It was also unsafe: a leader of the first release repeats, in its own scope, what an upgraded node sent in another. |
| Compare the config's times with the last start, and review if it changed | Says nothing of other nodes, and has the same fault |
| **The same comparison, and no call in any other scope until `finalize-upgrade`** | Every send of protocol 1 then has one scope, so local evidence is enough. An edited config delays payouts, even if the edit was harmless. |

The last start is the time of Pebble's `OPTIONS` file. The token file is also written by each change of a token, and a
restart by `exec` keeps the process's start time. The first start of this build replaces `OPTIONS`, so it first saves its verdict.
The comparison uses the inode's change time, which shows an older file that was renamed into place. A copy resets
that, so there it uses the modification time. It assumes that the first release's nodes had equal gateways, as that release itself did,
and cannot see a change that the first release has already started with.

Review had only two exits, applied and declined, and neither pays a payout that the bank never got. `resend` is the third.

During reconciliation, only a recorded change makes every intent foreign. Counting protocol 1's unknown scope too would move
all payouts of a cluster to review that had never ended an old reconciliation.

## Answers

`encoding/json` matches names without regard to case and keeps the last of a repeated name, so
`{"status":"refused","Status":"applied"}` would settle. The parser reads members one by one instead. Values are lists, because a bank
may have several final states.
