# An empty mount point became a second archive

`contracts/missing_mount_at_first_start`. **Found by:** An independent model tester, on fc25118.

**Symptom.** One node lacked the mount at the first start, and archived into the mount point. Once mounted, its
partition never archived again, and refused commands at the backlog limit.

**Cause.** Each node initialized its location alone, and cannot tell an empty share from an empty mount point.

**Fix.** Each founding node writes a vote to its location, which becomes the archive only with the votes of most nodes.
Letting `cluster create` write the identity was rejected: its machine need not reach the archive, and configs may be
edited before the first start.

**Cost.** The cluster [is founded](restored_bootstrap_markers.md) only once most founding nodes have reached one location. Nodes on one machine share their mount point, so
a mount that all of them lack is still not noticed.

**Test.** `TestOneEmptyMountPointDoesNotBecomeAnArchive` fails without the fix. The script passes.
