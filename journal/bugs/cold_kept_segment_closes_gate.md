# A cold segment of kept history keeps the command gate closed

**Open.** Found by a model tester, by reading.

**How it showed.** A cluster without a gateway lost power between the write of a segment and the commit of its mark. A lifecycle rule later moved the old segments to cold storage.
After a restore with `--until`, far past those, commands stayed `unavailable`, and the log named that segment. Without the lifecycle rule they resumed.

**Cause.** Such a cluster has no hold after an ordinary cold start, so no release moves the start of its next hold. The listing of lost decisions therefore begins at its first cold start,
and reads each later epoch's unmarked segments to compare them with the kept entries.

**A likely fix.** Skip an epoch whose successor in the same cluster has archived a segment without an accepted loss, since that successor has passed its comparison with the archive.
