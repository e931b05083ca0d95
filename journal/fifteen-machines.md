# Fifteen machines in three regions

## The question

Do 15 eight-core machines in three regions hold 50,000 commands a second, with TLS and payouts, through a region's loss and return, a rebuild, a rolling restart and a restore?
Their p99 should be within 1.3 times the floor's on the same machines, and the gap at a region's loss within 1 s.

One machine cannot answer it. There, nine nodes hold 10,000/s with a p99 of 40 and 76 ms and a gap of 580 ms, but 15 nodes saturate 24 cores below 50,000/s ([region-latency](region-latency.md#the-result)).
Its emulation also has no TLS, no object storage, and no TCP connection that loses its packets for a minute.

The smallest cluster that answers it has those 15 machines, an S3 server in each region, two generators and one stub. Nothing in the question needs 300 machines.

## The floor

The floor took three entries for a command across two groups, and spread its leaders over all nodes. Quorate now answers at the decision and gathers its leaders in one region, so that floor would have been
slower than the system it bounds. It now answers after two entries, and `--zones` gives it the same placement.
