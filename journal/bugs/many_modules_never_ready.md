# storage/many_modules_never_ready

**Found by** a second independent model tester: with 33 modules, a restarted node logged 117 loads in 40 s and never became ready. `module_count_readiness.md` has the cause, the fix, its cost
and the test. The script passes: the node is ready after 33 loads.
