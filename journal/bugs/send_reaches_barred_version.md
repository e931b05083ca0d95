# A new command reached a barred version by a send

**Found by:** A model tester, by reading [`barred_version_runs_after_restore`](barred_version_runs_after_restore.md), and then on a real node.

**Symptom.** After a restore, a module's own commands were refused for its lost deployment. A new command of another module sent to it, and the barred version committed and emitted an intent. Payments stayed held.
A module with only hidden handlers thus had no bar.

**Cause.** The gate followed calls, but not sends.

**Fix.** For a command it follows both, also indirectly, and likewise for a version with a feature of a later protocol. Holding the send instead would change what a logged entry does.

**Cost.** As with calls, every command of a module that declares such a target is refused, whether or not its handler sends.

**Test.** `TestBarCoversTheModulesThatCallOrSendToIt` in `internal/protocol/partition`.
