# Where the time goes

## The question

At 50,000 commands a second on 15 eight-core machines in three regions, the p99 was 2 to 14 times the floor's, with half of the cores idle. In which phase, and on which machine, does a slow command wait?
One machine cannot answer it: 15 nodes saturate its cores below that rate, and it has neither separate disks nor hosts that stall one machine at a time.
The smallest cluster that answers it has those 15 machines, two generators, an archive location in each region and one stub.
