# `--results` with a pipe hung

`clients/results_to_pipe_hangs`. Found by an independent model tester, on real processes.

## How it showed

`--results /dev/stdout | ...` sent nothing, and ignored SIGINT and SIGTERM.

## Cause

The job opened the pipe for reading and writing, and read it to find earlier answers.

## Fix

`--results` and `--id-log` must be regular files; the error names `--results -`. Writing to a FIFO was rejected, since opening one can block too.

## Cost

None.

## Tests

`TestResultsMustBeARegularFile`.
