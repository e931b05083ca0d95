# A configuration from a history that no disk had

## Problem

Simulator seed 400563 timed out after a rollback of all disks. `8abb1b4` made the test count such machines as absent, without a trace.
Logging each adopted configuration at that commit's parent, where the seed reproduces, showed:

| Time, s | Event in group 2 |
|---|---|
| 2.18 | The disks are copied. The voters are n1, n3 and n5. |
| 3.26 | n2 replaces n3. |
| 3.94 to 4.74 | A process on n5 polls with the new configuration. |
| 5.55 | Every process ends, and every disk is replaced by its copy. |
| 7.19 | One of those polls reaches n2, which adopts its configuration. n5, n1 and n3 then learn it from their peers. |
| 7.74 | n5's disk is found corrupt. Of n1, n2 and n5 only n1 has data, although n1 and n3 were a quorum of the real voters. |

## Options

| Option | Verdict |
|---|---|
| Narrow the fault model, as `8abb1b4` did | One delayed message then costs a fault, which the model says it never does. Reverted. |
| Fall back to earlier voters when the later ones have no data | Unsafe: former members with old disks could start a second history. |
| Adopt a configuration only from a message that names this process's Raft ID, poll nonce or ballot | Chosen. A poll with a later configuration prompts a poll in return, which costs one round trip. |

Prepare and a refusing Report had the same fault. With the fix enabled only from the rollback on, so that the execution is the same until then,
the seed passes and the group begins an epoch at 8.44 s. `TestDelayedMessageDoesNotReviveAConfigurationThatWasRolledBack` fails for all three messages without it.
