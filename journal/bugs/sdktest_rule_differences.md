# modules/sdktest_rule_differences

**Found by** an independent model tester. `sdktest` and a cluster gave opposite outcomes for a send to an empty entity ID, and for a business key, a scan cursor and a declared key of 513 bytes.

**Cause.** `sdktest` has its own copy of the rules.

**Fix.** It now follows the runtime in all four, and in the limit on a scan's end. Changing the runtime would have broken deployed modules. The manual stated a limit on business keys that the runtime never had. `sdktest` can
check a send's entities only for a receiver that it knows: the module itself, or a linked one.

**Test.** `TestKeysAndSendsFollowTheRulesOfACluster` in `sdk/sdktest` failed in all five cases before the fix. The script passes.
