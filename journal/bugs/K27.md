# The hold for matching after a cold start

`K27`. Found by: the project's journal and a model tester, both by reading.

**The scan** was timed once on real processes: three nodes with one core each on a busy machine, 8 partitions, 1 million paid claims and `list_url`. After a kill of all nodes, the hold ended
19.5 s after they were ready. About 9 s of that followed the settling time, and covered the listing and the scan. The scan grows with the rows, as the docs say. Larger states were not timed.

**A locked entity** ended a pass, so that under load each pass closed only the payments before the first locked one. Now only its own payments wait for the next pass.
`TestLockedEntityDelaysOnlyItsOwnLostPayment` fails without that.

**One failed page**, as in a change of leader, repeated the listing and the whole scan, so a long scan might never end. A page is now retried 20 times.
`TestScanContinuesAfterAFailedPage` fails without that. The scan's duration is a documented cost, and is unchanged.
