# One function decides what happens to an intent

## Problem

The executor kept four booleans and a sentence for each intent, and read them in four functions. Each payment bug had added a case to one of them,
and no test could state what they guaranteed together. The state machine compared two stored English sentences to decide whether a resend overrides a review,
so rewording a message would have changed payments and broken replay. Both were found by reading the code.

## Choice

`policy.DecideAction` maps `Facts` to hold, look up, send, review or settle. The executor reduces times and scopes to those facts (`executor/facts.go`) and executes the result.

| Option | Result |
|---|---|
| Pass times and scopes into the function | Not built. Its input space would be unbounded, and could only be sampled. |
| A table of expected outputs as the test | Not built. It would restate the function, with the same mistakes. |
| Finite facts, and properties that are stated separately | Chosen. The test visits all 2,359,296 inputs for each of 14 properties, and the package's tests take 0.7 s on four cores. |

The main property models the bank instead of the code: it lists the ways in which the money can have left already, and requires that the bank would deduplicate each one that the facts allow.
Other properties bound the caution, so that "always review" fails too. The test builds `Facts` without field names, so a new fact does not compile until it is enumerated.
The reduction of times to facts is outside this test. The executor's tests and the simulator cover it.

Two behaviors changed. A look-up now authorizes a send only in its own scope; before, a flag from the start of the call decided. A review now states all of its reasons instead of the first.

**Wrong guess.** The first draft sent a gateway's decline to review if the intent had been sent in another scope. That is needless:
a look-up that finds the key shows that both scopes share their keys.

## Reasons

Protocol 4 stores a list of `wire.ReviewReason`, and a listing renders the sentences. Protocols 1 to 3 stored sentences, which their audit leaves cover.
`policy/legacy_text.go` alone converts those, in both directions, because a leader of the new build must write them until the upgrade is finalized.

## Revisions

A leader used to refuse the first decline of an intent that had gained a reason, and to accept the second. Any retry under a new ID passed, and `applied` was never checked.

| Option | Result |
|---|---|
| A counter in the stored intent | Not built. Marks apply lazily, also by subject and by period, so each one would have to scan and rewrite all intents. |
| The number of reasons | Not built. One mark can remove a reason and add another. |
| A digest of key, sequence, state, reasons and epoch | Chosen. It needs no storage, and the state machine computes it again. |

An omitted revision means "as it went to review". Released scripts thus keep working unless the intent has changed, which is the case in which they were unsafe.
The command line must not fill in the revision from its own listing, since nobody has read that one. It finds an intent by key, while the HTTP API
also takes the sequence, which a resend changes. So only the command line needs the further rule that a resent intent requires `--revision`.
