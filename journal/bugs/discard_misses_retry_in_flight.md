# A send committed after `sends discard`

**Found by** an independent model tester, by reading (C6 of [K31](K31.md)). An operator who then settles the business by other means does it twice.

**Cause.** A discard is a mark that is compared when a send leaves the queue. It succeeded if the partition had any failed send, also if the named one was in an attempt
or had just committed. If the only failed send was in an attempt, no mark was written, and the send returned to the queue.

**Fix** (protocol 3, `internal/core/send_discard.go`). The discard of one send is refused while it is in an attempt, and is `not_found` unless it is in the queue. The discard
of all sends to a handler writes its mark, so that no further retry begins, and answers `outcome_unknown` until those in flight have ended. Clients retry both.
Refusing that one too would starve it under a large backlog, which always has a retry in flight.

A send that a deployment has unblocked, or is forwarding to a new home, is in no list of failed sends, and a discard at that moment does not cover it.

**Cost.** A discard fails while a retry waits for a dead partition. With `--id`, its entry scans the keys of the module's failed sends.

**Tests.** `TestDiscardDoesNotSucceedForARetryThatCommits` and `TestDiscardDropsASendWhoseRetryInFlightFails` in `internal/core` fail without the fix.
