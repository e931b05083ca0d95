# Restored bootstrap markers deleted the only copy

An independent model tester found it at `fc25118`, with `recovery/restored_bootstrap_markers`. Four empty machines with restored markers served as an empty cluster,
and the intact fifth then deleted its data.

## Cause

Nothing showed that a marker had been used. A replica took any history that differed from its own for the right one.

## Fix

- Every founder leaves a vote in the archive. A node that finds its own vote and a history there deletes its marker, and starts as any empty disk does. An archive of an
  earlier release has no votes, so its history alone counts. `TestRestoredBootstrapMarkerFoundsNoGroup` fails without this.
- Each replica stores the ballot of its group's genesis. One that has a history stops its node before it rejoins, enters a cold start or retires under another genesis. A replica of an earlier
  release knows no ballot, and stops if the genesis is later than its last entry. `TestReplicaKeepsItsHistoryIfTheGroupIsFoundedAgain` fails without this.
- A start with a marker waits until it can read the archive. An error or a timeout used to count as "has not run before".
  `TestRestoredBootstrapMarkerWaitsForAnUnreachableArchive` fails without this.

The script now recovers count 5.

## Cost

A new cluster does not start while its archive is unreachable.

## What remains

If the location is empty, as an unmounted directory is, the restored markers still found empty groups, which answer until an operator notices a stopped node.
No copy is deleted. If the nodes share that location, their configs, markers, disks and archive are byte for byte those of the first start, so a rule that refused them
would refuse every new cluster. `TestKnownBugRestoredBootstrapMarkerFoundsGroupsWithoutTheArchive` shows it.

Separate empty mount points can be told apart. Waiting until the location has most founders' votes did so, and was built and withdrawn: no node opened its port
until most had started, which blocks a tool that starts one at a time, and one missing mount kept a new cluster of three from starting.

Refusing requests after founding the groups was rejected by reasoning: a node that has its mount joins the empty groups, and can lead them.

A second attempt is the commit "Found groups only on a location that most nodes have chosen", which the next commit reverts. A waiting node answers `/healthz`, and one without
its mount follows a peer that has just found a new archive. Its test of three separate mount points fails without it and passes with it. But a lone founder then serves no metrics, so
`TestNodeWithoutTokensAllowsOnlyMonitoring` fails. It changes every first start, and there was no time to mend that and run the end-to-end tests. **This fix is left to finish.**
