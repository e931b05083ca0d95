# A line with an ID in the far future stopped `submit --file --with-ids` for good

`future_id_blocks_file`. **Found by** a model tester, by reading.

**How it showed.** Every run stopped at that line with `clock_skew` or `outcome_unknown`, and the line could not be corrected, since it had an ID in the log.

**Cause.** `clock_skew` is retryable, and a retryable error stops the job.

**Fix.** If the ID is over 5 minutes ahead of the nodes' median time, that refusal makes the line invalid. A smaller lead may be the fault of a leader's clock, and passes by itself.
The Go client also starts no retry after `clock_skew` just before its timeout, which had turned the refusal into `outcome_unknown`.

**Cost.** The line waits for `--timeout` first.

**Test.** `TestDevWith64Partitions/submit_and_query_commands` in `e2e`.
