# A node with `GOMEMLIMIT` or `GOGC` sized its caches for the whole machine

**Found by** an independent model tester, on real processes. It was never released.

**How it showed.** A node had `GOMEMLIMIT=2GiB`, a host name in its URL and no `cache_scale`, on a machine with 125 GiB. It logged a budget of 94 GiB.
After writing 3 GB of rows and reading them twice, it peaked at 3,584 MiB. `0ce8378c` peaked at 1,955 MiB.

**Cause.** Either variable turns off the enforcement of the budget, but the new default still gave the caches three quarters of the machine.
They then outgrow `GOMEMLIMIT`, and the collector runs without pause. `GOGC=100` would double them, to more than the machine has.

**Fix.** With either variable the default `cache_scale` is 1, as it was. Deriving it from `GOMEMLIMIT` would need a second rule for `GOGC`, and whoever sets those can set `cache_scale` too.

**Test.** `TestTunedCollectorKeepsTheSmallestDefault` fails without the fix.
