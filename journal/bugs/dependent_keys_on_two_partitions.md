# dependent_keys_on_two_partitions

**Found by** a model developer, as what the first fix of [a starving command](dependent_key_starvation.md) left open. A command whose undeclared keys on two other
partitions depend on a busy row restarted for as long as that row was busy.

**Cause.** Changing the decider locks the busy row during one attempt, which helps with one key. Between attempts it was unlocked. A handler with many reads of the busy
entity starved too, and so did a send that throttles its own module.

**Fix** (protocol 3, `internal/core/lock_retention.go`). Once a request starves, each of its partitions, the decider too, keeps its entities locked until the next attempt arrives.
The home releases them if none will. That attempt reads every row again, so a retained lock is only a scheduling aid, and can expire: it does after 1 s.
The change of the decider is removed, and with it the lock that an outage of the new decider could strand.

**Cost.** A starving command takes about a second, and then locks the busy entity for one round trip for each dependent key. An outage then blocks that entity for up to 1 s.
A starving send's further runs ignore its module's throttle, but are charged.

**Tests.** `TestRemoteKeysOnTwoPartitionsMayDependOnABusyRow`, `TestDependentKeyMayBeAmongManyReadsOfTheLastEntity` and
`TestSendThatThrottlesItsModuleMayDependOnABusyRow` in `internal/core` fail without the fix. `TestRetainedLockExpiresWithoutItsHome` and
`TestHomeReleasesRetainedLocksIfItDoesNotRestart` cover the release.
