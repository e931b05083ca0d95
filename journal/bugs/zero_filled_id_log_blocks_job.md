# Zeros at the end of the log of IDs blocked a job

`clients/zero_filled_id_log_blocks_job`. Found by an independent model tester, on real processes.

## How it showed

After a modelled power loss during an append, every run failed with "record 1025 is corrupt".

## Cause

Records were counted by the file's size.

## Fix

Trailing zeros of at most one append are dropped, with a record that they cut at a sector boundary. The job is still refused if the results show that those lines were sent.

## Cost

A disk that zeroes the last synced records of lines without a saved answer is now taken for a power loss, as one that truncates them always was.

## Tests

`TestZerosOfAnUnsyncedAppendDoNotBlockTheJob`.
