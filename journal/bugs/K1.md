# An original that cannot see the archive runs on after a restore (open)

`K1`. **Found by:** The journal, by reasoning.

**Symptom.** On real processes, an original without its archive mount issued a receipt while its restored successor
served.

**Cause.** The archive is the only channel from a restored cluster to its original.

**Fix.** None is possible within the other promises. An original that reaches its clients and the gateway, but neither
the archive nor the restored nodes, sees exactly what it sees in an archive outage, during which commands must continue.
The restored cluster cannot tell that original from a destroyed one, and must start. A lease in the archive would close
the gap only by making every archive outage stop the cluster.

The window is narrower now: a node that has seen the restore never starts again, a slow archive suffices to stop it, and
a returning original can no longer displace the restored history.

**Cost.** The operator must stop the old nodes, or take their addresses and gateway credential out of service.

**Test.** `TestRestoreStopsAnOriginalWithoutItsArchive` (e2e/restore_cut_test.go) is an expected failure.
