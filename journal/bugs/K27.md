# The hold for matching after a cold start

`K27`. Found by: the project's journal and a model tester, both by reading.

**The scan** was timed once on real processes: three nodes with one core each on a busy machine, 8 partitions, 1 million paid claims and `list_url`. After a kill of all nodes, the hold ended
19.5 s after they were ready. About 9 s of that followed the settling time, and covered the listing and the scan. The scan grows with the rows, as the docs say. Larger states were not timed.

**A locked entity** ends a pass, but by reading it does not repeat the scan: the comparison outlives the pass, and closed records are stored, so the next pass continues within 30 s.
This needs a lost payment, and was not run.

Nothing was changed.
