# A resumed job sent IDs that no run had synced

`clients/unsynced_ids_run_twice`. Found by an independent model tester, on real processes.

## How it showed

A kill before the sync, another run and a modelled power loss executed 200 lines 399 times.

## Cause

A run synced only the records that it wrote itself.

## Fix

Opening the log syncs it and its directory.

## Cost

Two syncs for each run.

## Tests

`TestStoredIDsAreNotSentBeforeASync`. It fails without the fix.
