# A lost deployment that cannot be read bars no version (partly open)

**Found by** a model tester, by reading the fix of [`barred_version_runs_after_restore`](barred_version_runs_after_restore.md). It was shown in a simulated partition only.

**How it showed.** After three failed reads of a discarded segment, a replica took the commands of a barred version until its restart, even once the segment was readable.

**Cause.** The replica stops waiting after three such reads, because damage must not stop a restored cluster. It also stopped reading.

**Fix.** The reads continue during the hold, with a delay that doubles from 1 s to 512 s, and the bar takes effect with the first that finds it.

**Still open.** Until then the version takes commands, and so it does in a partition that had not archived the deployment. Its payments are held. Asking the other partitions for their bars would cover both, unless all lack it; that was not tried.

**Test.** `TestBarReturnsOnceItsSegmentIsReadable` fails without the fix, and has the expected failure.
