# An ordinary hold waited for the archive and then for the last calls

**Found by** a model that timed a hold on five processes: 6,000 commands a second for 80 s, a power loss, and the same load afterwards, on four busy cores.

**How it showed.** The hold ended 23 s after service. The partitions took about 9 s to compare their cold starts with the archive, and the 12 s in which the last calls expire began only then.

**Cause.** The listing's period ended a settling time after the first pass that got beyond that check, although no call can begin once every partition has its hold.
A pass that had waited for a partition without a leader also rested four times as long.

**Fix.** The settling time counts from when the node first saw the present epochs and holds. A manual hold keeps the earlier rule, since it can begin again within an epoch. The wait for statuses causes no rest.

**Test.** `TestLastCallsExpireWhileTheArchiveIsCompared` in `internal/protocol/matching` fails without the fix.
