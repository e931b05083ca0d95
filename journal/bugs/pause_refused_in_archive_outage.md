# A pause was refused at a full archive backlog

`backup/pause_refused_in_archive_outage`. Found by: an independent model tester.

**How it showed.** `effects pause` exited with 1, and the bank applied 97 payments in the next 5 s.

**Cause.** The backlog limit refused every request, but did not stop the executor.

**Fix.** Operations on a gateway are exempt from that limit.

**Cost.** Each adds a leaf to the backlog. The pause is in force, but [is not confirmed](unrecorded_pause.md) until the archive records it.

**Test.** `TestPauseIsAcceptedWhileTheArchiveBacklogIsFull` fails without the fix. The script now has 0 later payments.
