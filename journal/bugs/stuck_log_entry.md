# An entry that never finishes (no known trigger)

`stuck_log_entry`. **Found by** a model reviewer, from the manual.

The guarantees name a restore as the remedy for an entry that never finishes. No input is known to cause one: each entry has a budget, and each run a limit on fuel, on instructions and now on [cache misses](loop_over_large_input.md).
So only a bug in the runtime could. Skipping the entry after a timeout is no remedy, since a replica that has finished it may have released its receipts. There is no test, for lack of a trigger.
