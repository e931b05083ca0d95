# K6: a restart marker that vouches for an old disk

The journal had reasoned it, and the Spin model shows the first case. Both cases were then tried on three real processes of `fc25118`.

## A marker in another directory

A process with another `RUNTIME_DIRECTORY` left the first marker in place, where it stayed valid for a copy of the data. That run showed the stale file, not a second vote.

The node now records its marker's path beside its config. If the path has changed, it deletes the markers at both paths: the second in case its predecessor could not reach it.
That costs one rejoin. The same run now leaves no marker, and `TestChangeOfDirectoryLeavesNoStaleMarker` covers the rule. Two different file systems at one path are not told apart.

## Reverted memory stays open

With n3 down, n2's disk and marker were copied, a command was acknowledged by n1 and n2, n1 was killed, and n2 started from the copies beside n3. A strong read returned
count 1 after count 2, before and after these changes.

No fix exists with majority quorums. n2 and n3 have the same memory, disks and messages as in a run in which n2 was only paused and n1 died before the command, and in that run
they must serve. Dropping the marker would not help, because a snapshot of a running machine restores the process too.
`TestLimitRevertedMemoryLosesAnAcknowledgedEntry` shows it.

Refusing in both runs would mean that three replicas survive no failure of a leader while a follower lags.

## A revert by over 2 minutes

Each handshake now carries both processes' running times, to which a gap adds at most 5 s, so it does not matter what a hypervisor does to a guest's clocks. If a peer's process
has run 2 minutes longer than this one since their last handshake, each replica drops its Raft ID before it takes or sends another message, and rejoins. The queued messages are dropped,
because a reverted leader could send a second content for a position.

A snapshot from before the first handshake with a peer's process, as in a node's first second, held nothing to compare with, so its revert was missed. Each handshake therefore
also carries the sender's record of their first one. That also covers a peer that restarted after the snapshot and reached the process before the revert.
`TestRevertToBeforeTheFirstHandshakeIsAnAbsence` fails without this.

**Cost:** A pause of that length looks the same, and now costs a rejoin, or a cold start if it hit a majority. If one of three machines is down and a second was paused, the group waits for the first.
A pause of all nodes costs neither.

**Tests:** `TestDetectedRevertOfMemoryLosesNoAcknowledgedEntry`, `TestLeaderReplicatesNothingAfterADetectedAbsence` and `internal/process/transport/absence_test.go`. No virtual machine was reverted.

## Peers that have restarted since the snapshot

Their processes have no record of the reverted one. A peer's wall clock must not decide, since one wrong clock would end every other node's votes. The own wall clock can: once the machine has corrected it,
it shows a gap that the running time lacks. A step of all clocks or a suspension of all machines shows the same, so the gap counts only at the first handshake with a process that began during it.

**Cost:** After a forward step of over 2 minutes, the first contact with a process that began within that much before the step costs a rejoin.

**Test:** `TestGapOfTheWallClockIsAnAbsenceBesideAProcessThatBeganMeanwhile`. No virtual machine was reverted.

**Still open:** a shorter revert, and one after which the node meets only peers that began after it, that had never reached it, or that run an earlier release, or meets them before its clock is corrected.
