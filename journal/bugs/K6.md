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
`TestKnownBugRevertedMemoryLosesAnAcknowledgedEntry` shows it.

Refusing in both runs would mean that three replicas survive no failure of a leader while a follower lags.

A revert by a long time could still be detected, as the marker's lifetime of 2 minutes does for a process that starts. A running process could compare its peers' uptimes with
its own before it takes any Raft message from a new connection, or read the hypervisor's generation ID. Neither was built: whether they work depends on what a hypervisor
does to a restored guest's clocks, which no test here can show.
