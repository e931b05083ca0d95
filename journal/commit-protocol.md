# Cross-partition commit

## Problem

8% of claims have their member and provider on different partitions, and providers follow a Zipf
distribution, so the hottest ledger takes about one claim in twelve. Classic two-phase commit locks
that ledger for two consensus rounds, which caps it at a few hundred transactions a second.

## Choice

Linear two-phase commit with the hot entity last: the member's partition locks and ships rows, and the
provider's runs the handler and commits in one entry, with no lock. Deterministic timestamp ordering was
also built, and lost the [comparison](commit-comparison.md).

## Decisions, and the options rejected

- **The home restarts an attempt inside the state machine** when the handler needs a row that was not
  shipped. The first plan returned to the leader's memory queue, which costs one more consensus round
  and forgets what was discovered when the leader changes. Lock conflicts do return to that queue,
  since waiting does not belong in a state machine.
- **The home may also be the decider.** If member and provider share a partition and the family does
  not, making the family's partition decide would lock the hot ledger across a hop. The route is
  home, family, home instead, and the first hop locks nothing.
- **Limits are defined by declarations, not by location.** "At most N attempts" would let a handler
  succeed on one placement and fail on another. The limit is 64 reads that are neither declared nor on
  the last declared entity, counted for local entities too. That also bounds the restarts.
- **An effect key is a row of its entity.** A per-partition key table would make "emitted twice" depend
  on where the handler ran. As a row, it is read, locked and shipped like any other.
- **Stranded locks are bounded by age, not only by count.** Under 1,000 locks with 64 homes and one dead
  decider allows 15 a route; 25,000 claims/s to one provider over 8 homes at 10 ms needs about 35. No
  fixed cap gives both. A route now refuses new attempts while its oldest is over 250 ms old in log
  time. It is keyed by the whole route: keyed by decider, a dead third partition would block healthy pairs.
- **The decider checks the command ID against its own fence**, instead of the attempt's start time. With
  the start time, a retry from a home that had no cold start would begin a fresh attempt after the
  fence and could run a lost command again. The home records `too_old`, because a deployment may change
  the decider. That was not enough: every partition of the route must check its fence (`model-checking.md`).
- **Session tokens keep a position for each epoch.** With one position per partition, a token from
  another partition could replace a lost position with one of the new epoch, and the session would go
  backwards without `session_lost`.
- **An ex-leader keeps its waiting requests.** It still applies the log, so it can return their receipts,
  and an entry of a later term proves that the rest never ran. Answering `outcome_unknown` at step-down
  was simpler, but would turn every planned handover into client retries.
- **A cold-started partition does not wait for all its peers** before it serves; one dead partition would
  then stop all 64. It compares channels with the live ones during its 1.5 s fence. The price: if it has
  lost history and the other end is down, it serves until that end returns.

## What went wrong

The state machine and the code that serves it were written last and without tests, while every other
component waited for them. `core-review.md` and `integration.md` list what was found afterwards.
