# `backup/file_job_after_restore`

Found by an independent model tester, on real processes. It has the cause, the fix and the tests of [submit_file_after_restore](submit_file_after_restore.md).
