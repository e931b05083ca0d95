# cluster create overwrote a running cluster's keys

**Found by:** An independent model tester (`operations/create_overwrites_keys`).

**How it showed:** Once the founders' configs had been removed, a repeated `cluster create` replaced the token, the trust root and the audit authority
key.

**Cause:** It looked only for the files of the nodes that it was about to create.

**Fix:** It refuses a directory with any node config, a trust root, a cluster file, or an authority key that it would write. `backup restore` and
`dev` share the check.

**Test:** `TestClusterCreateOverwritesNoFileOfAnotherCluster` in `e2e`.
