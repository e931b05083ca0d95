# `sends list` omitted a retry in flight

**Found by** a model that read the fix of [discard_misses_retry_in_flight](discard_misses_retry_in_flight.md), and reproduced in a Go test.

**How it showed.** A failed send whose retry waited for another partition was not listed, and `sends discard --id`, which begins with that list, denied that it exists.
An operator could take it for committed or dropped, although it might still run.

**Cause.** The list scanned the queue, which a send leaves for the duration of its attempt.

**Fix** (protocol 3). A page also has the retries in flight of each subqueue that it covers. A retry only moves a send to a later key, so no send of a partition falls between two pages.
The command line drops the repetitions. `status` and the metric count such a retry as failed. Below protocol 3 the list is unchanged, because a discard by ID would succeed there for a retry that then commits.

The partitions are still listed one after another, so a send that a deployment is moving to another home can be missed. `discard --id` then fails, and changes nothing.

**Tests.** `TestListHasARetryInFlight` and `TestEachPageHasTheRetriesInFlightOfItsSubqueues` in `internal/core` fail without the fix.
`TestDiscardDoesNotSucceedForARetryThatCommits` required the omission, and now requires both sends.
