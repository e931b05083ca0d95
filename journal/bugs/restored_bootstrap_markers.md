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

The script now recovers count 5.

## Cost

A first start reads the archive, for at most 3 s.

## What remains

If the archive is unreachable or empty too, the restored markers still found empty groups, which answer until an operator notices the stopped node. No copy is deleted.
Such a start equals a first one in everything that the nodes can see, and a new cluster must be able to start while its archive is down.
`TestKnownBugRestoredBootstrapMarkerFoundsGroupsWithoutTheArchive` shows it.
