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
- A node founds its groups only once its location has the votes of most nodes, which separate empty mount points never get.
  `TestRestoredBootstrapMarkersOnSeparateMountPointsFoundNoGroup` fails without this. A waiting node answers `/healthz` and `/metrics`, and one without its mount
  follows a peer that has found a new archive within the last minute (`TestFounderWithoutItsMountFollowsItsPeersOverTLS`).

The script now recovers count 5.

## Cost

A new cluster does not start while its archive is unreachable, or while its nodes have separate locations. A founder without its mount that starts over a minute after the others waits for the mount.

## What failed

- The first wait for most votes opened no port, which blocks a tool that starts one node at a time, and one missing mount kept a new cluster of three from starting.
- The second served no metrics, so `TestNodeWithoutTokensAllowsOnlyMonitoring` failed. The present fix is that attempt with metrics.
- Refusing requests after founding the groups was rejected by reasoning: a node that has its mount joins the empty groups, and can lead them.

## One shared empty location

If most nodes shared one empty location, restored markers still founded empty groups. Their configs, markers, disks and archive are then byte for byte those
of the first start. Only the time differs, and what the operator knows.

| Option | Result |
|---|---|
| Found groups only on a request | It closes the case, but `cluster create` followed by `node` would no longer start a cluster, as the released manual promises. |
| A flag of `quorate node` | It would stay in a service's unit, and be restored with it. |
| Bind the marker to its inode or machine | Markers are written on the operator's machine, and copied. |
| The marker expires, and a request replaces it | Chosen. |

A marker founds a cluster by itself only within 24 hours of `created_at`, in either direction, so a clock that was reset does not renew it. The period is a
judgement: enough to distribute the files, and short against a cluster's life. Later the nodes wait for `quorate cluster bootstrap`, whose permission exists only in their
memory. `TestExpiredBootstrapMarkerFoundsNoGroupWithoutTheArchive` fails without this.

## A running node that still has its data

Such a node protected only its own groups, and only if its replicas answered before the others had founded them. Before a node founds anything on a location without a history,
it now asks every peer, and waits while one has a log and is past its own first minute. A late founder of a new cluster waits only until its peers have archived something.
`TestRestoredBootstrapMarkersFoundNoGroupBesideAnIntactNode` fails without this. Waiting for an answer of every peer would also cover a stopped one, but a new cluster must start with a majority, as released.

## A machine that has kept its config

"Every input equals that of a first start" was untrue of the likeliest case: a provisioning tool copies the marker again to a machine that has lost only its data volume and its mount. The directory of its config
has survived. The first start therefore renames the marker to `nN.json.founded`, and a marker beside that file is ignored, whatever the archive says. The rename is atomic, and the file names its cluster, so a new cluster in the
same directory starts. `TestMarkerRestoredBesideItsUsedCopyFoundsNoGroupWithoutTheArchive` fails without this.

| Other option | Why not |
|---|---|
| Take any file that a node writes beside its config as the evidence | A node that was started before its marker had been copied writes those too, and would never found its groups. |
| Ask the gateway whether it has payments of this cluster | Its keys do not name the cluster, it is optional, and a first start would wait for the bank. |
| Let clients remember that the cluster has served | A new client has no such record, and plain HTTP has none at all. |
| A shorter lifetime of markers | It only moves the boundary, and makes a slow installation need `cluster bootstrap`. |

## The first day

A cluster that lost most machines and its archive within those 24 hours still founded empty groups, since every input equalled that of a first start.
So a first start on several machines now takes `cluster bootstrap`, and the lifetime is gone. Binding the marker to its file, which was rejected above
because markers are copied, decides who needs no request: it holds its own inode, its time of birth and the boot ID, and founds a cluster by itself only while
those match. `cluster create` followed by `node` thus still works on one machine, and no copy, disk image or backup does.

`TestRestoredBootstrapMarkerFoundsNoGroupWithoutTheArchive` fails without this, and `TestOneRequestFoundsAClusterWithCopiedMarkers` covers the request. They replace the tests of expired markers.
A marker that an earlier release has written names no file, so it needs the request too.
