# After a restore, `submit --file` advised a second execution

`clients/submit_file_after_restore`. Found by an independent model tester, on real processes.

## How it showed

The restored cluster was refused as another one. Following the error's advice executed 515 of 3,000 lines twice. Another tester showed the same as `backup/file_job_after_restore`.

## Cause

The log of IDs named the whole cluster ID, to which a restore appends its time.

## Fix

A job continues on a later restore of its cluster. Its saved receipts may be from lost history, so it sets the results aside once for each restore, and sends every line
again under its ID. It then refuses the earlier cluster, on which the later lines never ran.

## Cost

Every line is sent again after a restore. One that is older than the dedup retention gets `too_old`; its receipt stays in the earlier results.

## Tests

`TestJobSendsEveryLineAgainUnderItsIDAfterARestore`.
