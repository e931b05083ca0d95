# `cluster add` failed beside another, and registered nodes that could not run

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** Of three concurrent commands, one failed with "n5 exists with another url or zone". The command accepted a running node's address in another spelling, and without `tls/ca.key` it failed only after the registration.

**Cause.** It chose the ID once, compared URLs as text, and loaded the key only to issue the certificate.

**Fix.** It chooses again if its ID was taken, and edits the cluster file under a lock. It and `cluster set-url` compare normalized addresses and load the key first. The control group's rule is unchanged, so two concurrent additions of one address in two spellings still both succeed.

**Test.** `TestClusterAddRegistersOnlyNodesThatCanRun` in `e2e`.
