# modules/module_count_readiness

**Found by** an independent model tester. With 33 deployed modules a restarted node never became ready, and apply loops kept loading programs.

**Cause.** The loader kept 32 programs, and readiness needs those of all active versions at once.

**Fix.** The loader never evicts the most recently used program of a module, and keeps 31 others. A check of readiness counts as a use.

**Cost.** Memory grows with the number of modules. The cache of native code on disk keeps its size, so a node with more modules than it holds compiles some of them at each start.

**Test.** `TestLoaderKeepsAProgramOfEveryModule` in `internal/process/sandbox` failed before the fix. The script passes: ready 3.8 s after the restart.
