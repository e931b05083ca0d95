# An empty flag selected the widest default

**Found by:** An independent model tester (`access/empty_module_flag`).

**How it showed:** `token create --module ""` created a token for all modules.

**Cause:** Only three commands refused an empty flag. The same mistake made `cluster restart --node ""` restart all nodes, `audit verify --request ""`
skip its comparison, and `--expires-in 0` mean never.

**Fix:** Every command refuses an empty text or list flag, except `--note`, `--after` and `--session-token`. `--expires-in` must be positive. A script
that passed an empty flag to get the default must omit it.

**Test:** `TestEmptyFlagDoesNotWidenACommand` in `e2e`.
