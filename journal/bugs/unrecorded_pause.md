# A loss of history undoes a pause that the archive lacks (a limit)

`unrecorded_pause`. **Found by** a model developer, as the remainder of [lost_pause](lost_pause.md).

**How it showed.** `effects pause` succeeded during an archive outage. The history with the pause was lost before the archive returned. The hold ended, and an intent was paid.
An old copy of the archive and `--new-archive` lack the pause too.

**Cause.** A pause was confirmed when only the log had it.

**Fix.** The pause still commits at once, since [it must work in an archive outage](pause_refused_in_archive_outage.md). The leader holds its answer, also that of a retry, until the entry is [stable](../stable-decisions.md).
After a timeout it answers `outcome_unknown` with the cause, so the command line, the console and HTTP callers all learn of it. `effects pause` now addresses all partitions at once: otherwise the first one's retries would delay the others' pauses.
A model tester found that the client's timeout replaced that cause in the message, and that the console hid its Pause button while the pause had to be repeated. Both now stay.

After `--new-archive` or `archive accept-gap`, no payment leaves until an operator ends the [manual hold](../manual-hold.md), whose procedure asks for lost pauses. Pausing every outbox there was not built:
the nodes cannot know whether there was a pause, so a required `resume` would put the same question to the same operator a second time.

**Cost.** A pause is answered one archive write later, and fails in an archive outage although it is in force.

**What no fix can cover.** Copy the disks and the archive while nothing is pending. In one execution an operator then pauses; in the other nothing happens. Return both to the copies.
A pause makes no gateway call, so the disks, the archive and the gateway are now equal in both, and the nodes act alike. The second execution is also equal to a power loss at the time of the copy,
after which payments must resume unaided. So they resume in the first too. Only a record outside the disks and the archive could tell them apart, and the gateway's contract stores nothing but payments.

**Tests.** `TestDecisionActsInAnArchiveOutageAndIsAcknowledgedAfterIt` in `internal/protocol/partition` and, on real processes, `TestPauseInAnArchiveOutageIsInForceButNotConfirmed` fail without the fix.
`TestPauseThatAnOldArchiveLacksIsInForceAfterTheHold` tests the boundary.
