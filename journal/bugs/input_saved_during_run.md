# An input that was saved during `submit --file` ran a line twice

`clients/input_saved_during_run`. Found by an independent model tester, on real processes.

## How it showed

Inserting a line in place during a run executed a later line twice, with exit code 0. Another edit changed an amount.

## Cause

The job read on at its byte offset in the new content.

## Fix

The counting pass keeps a hash of each 64 KiB. The sending pass compares each block before it uses it, and ends at the counted size.

## Cost

Lines that are appended during a run wait for the next one.

## Tests

`TestInputThatIsSavedDuringTheRunExecutesNoOtherLine`.
