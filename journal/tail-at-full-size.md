# The tail at full size, before and after

## The questions

1. Why does the loss of region a during a drain at 50,000 commands a second give a gap of 5.3 s and a slow minute?
2. What causes the tail of seconds during dedup collection and drains?
3. What limits the hottest partition at 150,000 a second?
4. After the changes that follow from the answers: which targets hold, with the floor, the previous release and the new build on the same machines?

One 32-core machine cannot answer them: 15 nodes saturate its cores below that rate, and share one disk. The smallest cluster that can has the 15 eight-core nodes of the target,
an archive location in each region, one stub, and three generators, of which each can offer 50,000 a second.
