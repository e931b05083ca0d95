# A deploy token could block its own revocation

**Found by:** An independent model tester (`access/full_action_spool`).

**How it showed:** While the control group was down, 10,000 invalid deployments made a node refuse a revocation and a forced recovery.

**Cause:** All roles shared one limit of unrecorded actions.

**Fix:** The role `admin` has 1,000 further records.

**Test:** `TestFullActionSpoolKeepsAReserveForAdministrators` in `internal/process/daemon`.
