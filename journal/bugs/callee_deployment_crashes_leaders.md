# modules/callee_deployment_crashes_leaders

**Found by** an independent model tester. Deploying a callee during a backlog of sends ended nodes with a nil pointer panic, and 9 to 16 of 1,792 acknowledged
sends never ran.

**Cause.** A throttled send keeps the reads that its attempt has discovered, and its next try begins an attempt with them. If the callee's new version has moved
the last entity to the home, the route is `[home, home]`, and the prepare enters the partition's channel to itself. The leader had no state for that channel, so it
panicked, and nothing ever delivered the message.

**Fix.** The leader delivers that channel (`internal/protocol/partition/channel/loopback.go`): it logs the messages as an ordinary batch, and then their acknowledgement.
The state machine of the second release already applies such a batch, so the fix needs no protocol version, and sends that are stuck run as soon as an upgraded node
leads their home. The alternative, running such a send locally, changes what an entry does: it would have helped only after `finalize-upgrade`, and stuck sends
would have needed a second mechanism.

**Cost.** Two more entries for such sends. A leader of the second release still panics when it meets one, until that node is upgraded.

**Tests.** `TestThrottledSendRunsAfterItsCalleeMovesToTheHome` in `internal/protocol/partition` panicked at the same line before the fix.
`TestStoredLoopbackPrepareIsDeliveredByTheNextLeader` covers a stored prepare, also across a cold start. The script passes: 0 exits, 1,792 sends run.
Run on the second release, it left 11 sends stuck after 7 exits. All 11 ran once those nodes had restarted with this build.
