# An empty list of modules granted all modules

**Found by:** An independent model tester.

**How it showed:** By reading: `POST /v1/tokens` with `"modules": []` created a token for every module.

**Cause:** An empty list and an omitted one were the same.

**Fix:** The request is invalid.

**Test:** `TestEmptyListOfModulesGrantsNoToken` in `internal/process/server`.
