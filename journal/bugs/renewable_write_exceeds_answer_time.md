# A write with a renewable ID was answered after 3 s

`operations/renewable_write_exceeds_answer_time`. Found by an independent model tester, on real processes.

## How it showed

A replica in its group's minority answered after 2.3 to 3.0 s, against the promised 2 s.

## Cause

The first fix of [K9](K9.md) restarted the router's timeout at each attempt. No release had it.

## Fix

The timeout is fixed again, and such a command is held for 1 s instead of 1.5 s. The slowest of the script's ten answers then took 1.89 s.

## Cost

See K9.

## Tests

`TestRenewableCommandIsNotForwardedJustBeforeItsTimeout` requires the answer within 2 s.
