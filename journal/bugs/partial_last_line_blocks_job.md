# A partly written last line blocked a file job for good

`clients/partial_last_line_blocks_job`. Found by an independent model tester, on real processes.

## How it showed

A run while a producer was in the middle of a line made every later run fail with "line 338 has changed".

## Cause

The fragment got an ID and a final error.

## Fix

A last line without a line ending whose JSON is cut short gets no ID. The job reports it after the other lines, and exits with 1.

## Cost

Such a line has no entry in the results.

## Tests

`TestIncompleteLastLineIsSentOnceItIsComplete` cuts a line at every byte.
