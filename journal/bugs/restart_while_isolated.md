# A restarted process lost its votes after 2 minutes alone

An independent model tester found it at `fc25118`, with `recovery/restart_while_isolated`. Two intact replicas of three had no leader after their link returned.

## Cause

The wait for a trusted clock, which dates the restart record, had a timeout that erased the record.

## Fix

There is no timeout: the record's age is taken at the start of the process, so the wait does not matter. The waiting process advances the stored time by its own
elapsed time, so a second restart during the isolation adds only its downtime. A reverted marker gains nothing from that, since the gap stays in its age.

## Cost

If no clock of the group is trusted, a restarted replica waits for one, where it used to rejoin after 2 minutes. No command runs in that state anyway.

## Test

`TestRestartedProcessKeepsItsVoteThroughALongIsolation` fails without the fix. The script now gets its receipt.
