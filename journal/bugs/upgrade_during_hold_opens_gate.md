# An upgrade during a manual hold lets a barred version take commands

**Found by** the author of the command gate, a model, by reading. Another model showed it on real processes.

**How it shows.** The fifth release restores with `--until`, loses a deployment with `Module.Required`, and ends the comparison while that decision is open.
The barred version gave no receipt before the rolling upgrade, and 1,144 in the 6 s after its start.

**Cause.** The gate was open in every stage after the comparison, on the assumption that no comparison ends with an open deployment. That is false for the fifth release.

**Fix.** Only matching's admission opens the gate, and matching attempts it in every stage. Below protocol 6 the leader keeps the admission in memory.

**Cost.** Under protocol 5 a new leader refuses commands until the next pass of matching. While matching runs on the fifth release, an upgraded leader refuses them for the whole hold.

**Not built.** A check of the open records by each leader. Only partition 0 has them.

**Test.** `TestUpgradeAfterTheComparisonKeepsTheGateClosed` in `internal/protocol/partition` fails without the fix.
