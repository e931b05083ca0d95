# A stopped cluster of the first release never served if it had archived nothing

**Found by** the test of an upgrade with all nodes stopped, on real processes. The earlier tests had passed through the third release by rolling restarts.

**How it showed.** Every partition waited for its comparison with the archive, and the nodes logged that `ledger/identity` does not exist.

**Cause.** The first release creates its archive with the first segment. The nodes create it after an upgrade once every leader reports that nothing is archived, but they counted only leaders that serve.
That start is a cold start, after which none serves before it has read the archive.

**Fix.** A leader whose leadership a majority has confirmed counts too.

**Test.** `TestUpgradeBeforeTheFirstSegmentCreatesTheArchive` in `e2e`. `TestUpgradeWithoutTheMountCreatesNoSecondArchive` shows that a lost mount still gets no second archive.
