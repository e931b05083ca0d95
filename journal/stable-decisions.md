# Operators' decisions are acknowledged once a restore keeps them

## Problem

A restore could lose a pause, a resolution, a discard or a change of a gateway. Each had got its own kind of object in the archive, with its own writer and reader.
The records could report a lost discard but not repeat it, a scope was recorded in the background after its first use, and a resolution was refused during an outage.
Four bugs stayed open: `lost_discard`, `lost_gateway_change`, `restore_raises_key_retention` and `timeout_limit_shortens_hold`.

## Choice

The ledger is the only record. A restriction acts at its commit, a permission once it is stable, and either is acknowledged only once it is stable.

| Option | Result |
|---|---|
| Let every decision act once it is stable | Not built. A pause would fail in an archive outage, while stable intents drain. |
| Let a retry wait for its own entry | Not built. With an archive that is slower than one request, no retry would ever succeed. |
| Let a retry wait for the index in its receipt | Not built. A discard is confirmed by a later entry, once no retry of a send is in flight, and a restore must keep that one too. |
| The leader remembers the first entry that gave each answer | Chosen. Losing that memory only makes a retry wait longer. |

**Repeats.** A repeat under a new ID finds no intent, and an operator would take `not_found` for a confirmation. That answer therefore waits too.
Its timeout is `unavailable`. The first draft answered `outcome_unknown`, but the client then has to report even a later `not_found` as unknown.
The command line lists before it resolves, so for a missing key it asks every partition to resolve nothing, and calls the absence final only after their answers.

**A replaced cluster.** A restored node starts its replicas 11 s after its marker, and a cut-off original's lease can last for 16 s. A pause that was acknowledged in between did not stop
that original, and neither did a resolution. Waiting 16 s at the start would delay every restore's commands, so only these answers wait, for 5 s after a replica's start, until the first hold has ended.

## Gateways

| Option | Result |
|---|---|
| Log only the scope's fingerprint and the two durations | It is safe, and gates the calls. But a restore would bring back the old URL and need a statement, and a gateway without an intent would log nothing. |
| Put the config into each outbox's summary | Not built. That summary is written again with every entry that emits an intent. |
| Also log all gateways in a row of their own | Chosen. It joins a term's first entry if it differs, and a restore takes the newest. |

**Wrong guess.** The first field was the longest `request_timeout` ever logged. One mistyped timeout would then have lengthened every later hold.
An earlier timeout now counts only until its last call can have ended.

## Limit

A restore that omits part of the archive, or a lost archive, still loses decisions. Those cases get the manual hold.
