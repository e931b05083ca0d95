# A restore ordered later versions by code hash

`backup/version_order_after_restore`. **Found by:** An independent model tester, on fc25118.

**Symptom.** Two versions that were deployed after the backup were listed in reverse, and an export omitted a preserved
field.

**Cause.** The catalog took them in the order of the partitions' store keys.

**Fix.** The roll-forward records the order and time of each staging (`internal/process/backup/modules.go`).

**Cost.** None. Two versions that are both deployed between the control group's snapshot and the first partition's still
have no known order.

**Test.** `TestRestoreKeepsTheOrderOfLaterDeployments` (e2e/restore_cut_test.go) fails without the fix. The script
passes.
