# On a slow link, the Go client resent everything in flight

`clients/slow_uplink_collapses_client`. Found by an independent model tester, on real processes.

## How it showed

At 20 Mbit/s, `submit --file` of 45 MB sent 88 MB, and stopped after 84 answers.

## Cause

An attempt's 5 s began before it was written. Its late receipt was discarded, and its retry joined the same queue.

## Fix

The time does not count while the node answers only earlier attempts, and a late receipt ends its call. A file has at most 8 MiB of lines without an answer,
which at 2.3 Mbit/s is sent within the default timeout.

## Cost

Fewer than 1,024 lines are in flight if they average over 8 KiB.

## Tests

`TestAttemptsBehindAnsweredOnesAreNotResent` and `TestBytesInFlightAreBounded`.
